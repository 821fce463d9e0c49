# What the fixes after 0.5.0 cost

Each entry in [bugs/](bugs) has its own cost. [The manual](../docs/reference/performance.md) has the latest measurement of all of them together.
These are the earlier ones. Each ran on an idle host with 32 cores, in turn with 0c1bacd, three times each.

| Commit | Figure | 0.5.0 | With the fixes |
|---|---|---|---|
| 5e4a101 | A small warm start, median (`python -m bench.agent_costs --starts 100 --idle 5`) | 80, 81, 88 ms | 90, 104, 107 ms |
| | The same, 99th percentile | 129, 100, 109 ms | 109, 124, 130 ms |
| | A restart with 50 copies, nine in all | 0.54 to 0.72 s | 0.59 to 0.90 s |
| | An idle agent | 0.16, 0.22, 0.19% of a core | 0.24, 0.24, 0.26% of a core |
| 34c519c | Standard burst, seed 5101, p99 over the floor | 1.123, 1.104, 1.094 | 1.175, 1.521, 1.503 |
| | Origin copies | 1.00 each | 2.01, 2.03, 2.07 |
| 65cf365 | The same p99, with every holder asked to vouch | 1.168, 1.129, 1.095 | 1.585, 1.159, 1.177 |
| | Origin copies | 1.00 each | 2.08, 2.01, 2.01 |
| 2d650d6 | `mixed-lab --seed 2 --days 1.4`, mean wait | 0.40, 0.44, 0.38 s | 0.44, 0.48, 0.42 s |
| c88c417 | Standard burst, p99 over the floor | 1.115, 1.106, 1.110 | 1.333, 1.308, 1.559 |
| | Origin copies | 1.00 each | 2.01, 2.01, 2.71 |
| d52907b | A small warm start, median | 76, 86, 76 ms | 116, 130, 117 ms |

The runs of 5e4a101 went on to `mixed-lab`, which gave no figure. Five passed the limit of four minutes that had been set,
and the sixth showed [library_half_loaded](bugs/library_half_loaded.md). In the first burst beside 65cf365 the host took 8% of the processors' time,
and 0.5.0 reported 21 servers as failed by the signal that stopped them. No other run had a violation.

## The burst's second copy

The origin's extra traffic is the size of two of the versions that fill the disks. The first guess was that only eight holders are asked to vouch,
and that all eight were evicting too while thirty others kept their copies. Commit 65cf365 asked every holder, and changed nothing, so it was undone.
In fact all 330 machines fetch the model, since spare ones are warmed. So the fleet's last copy of each evicted version goes, and the rule rightly has the origin read first.

These bursts ran while a holder's read still counted for six hours. The manual's figures are with a fresh read for each eviction.

## Measured at the release of 0.6.0
Each case ran in turn with `0c1bacd`, three times each, on a host with 32 cores that ran nothing else.
The burst is of commit `ac74338`, and the other cases are of `c88c417`. Both came before the release's last fixes.

| Case | Command | 0.6.0 | 0.5.0 |
|---|---|---|---|
| [Standard burst](figures-of-0.5.0.md#cold-starts-on-one-host), p99 over the floor | `python bench/play.py standard-burst --seed 5101` | 1.430, 1.125, 1.181 | 1.122, 1.098, 1.101 |
| The origin's traffic in it, in copies of the model | | 2.01, 2.00, 2.00 | 1.00, 1.00, 1.00 |
| Mixed traffic on 64 machines with full disks, mean wait in seconds | `python bench/play.py mixed-lab --seed 2 --days 1` | 0.55, 0.45, 0.48 | 0.53, 0.43, 0.40 |
| The same, p99 | | 7.0, 6.7, 6.7 | 6.6, 6.6, 6.6 |
| A small warm start of the `serial` runtime, median in ms | `python -m bench.agent_costs --starts 100 --idle 2` | 102, 107, 125 | 73, 89, 79 |
| The same of the `checksum` runtime, which needs no read from the disk | | 62, 63, 76 | 58, 68, 62 |

The standard burst now **misses** its target of 1.15 in two runs of three. All 330 machines evict the same versions in it, so the last holder of each must [read it from the origin](../docs/concepts/last-copies.md) first.
That accounts for about one more copy. The longer waits probably come from those reads sharing links with the burst, which was not traced. The host took a fifth of the processors' time in the first burst of each release,
and in that one 0.5.0 reported 27 violations, the first for a stopped server that it called failed. One start of 164 was refused for want of GPUs in the second mixed run of each release. Warm starts of large copies, which now read the disk once, were not timed.

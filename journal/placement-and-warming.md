# Placement and warming

Superseded by [warm-copies.md](warm-copies.md), except for the last three sections.

A fetch at the floor still takes half a minute at full size, so the aim is that most starts need none. Figures are simulated unless
marked live. "Fetch wait" is the mean over all starts, and counts a refusal as one whole fetch. Seeds differ by a factor of three or more, because a dozen
large bursts make most of the wait. Differences of a few percent are noise. Later results are in 0.3.0's `docs/performance.md`.

The first two sections are on the policy of 0.3.0. The others tell how 0.1.0 was reached, with its figures; its constants were chosen on seeds 0 to 5.
[reserve.md](reserve.md) tells what changed after it, and why.

## Each lever
`python bench/mixed_traffic.py WORKLOAD --seeds ... --levers`. Cells are fetch wait in seconds, and bytes. Full size is seeds 1001 and 1002; the lab is 1001 to 1030.

| | mixed-65 | at-once-65 | mixed-lab |
|---|---|---|---|
| Baseline | 2.33, 377 TB | 2.43, 379 TB | 1.34, 5.5 GB |
| Only placing by seconds to ready | 2.16, 349 TB | 2.22, 356 TB | 1.13, 5.7 GB |
| ... and evicting by value | 2.20, 357 TB | 2.21, 355 TB | 1.14, 5.6 GB |
| **Everything** | 0.162, 878 TB | 1.26, 910 TB | 0.407, 11.3 GB |
| Without placing by seconds, and so without sparing the reserve | 0.526, 899 TB | 1.69, 905 TB | 0.535, 11.4 GB |
| Without the reserve | 0.214, 904 TB | 1.49, 887 TB | 0.376, 11.2 GB |
| Without evicting by value | 0.188, 898 TB | 1.39, 899 TB | 0.346, 11.0 GB |
| Without spares | 0.159, 878 TB | 1.26, 904 TB | 0.403, 11.2 GB |
| Without fetching ahead | 1.23, 830 TB | 1.26, 905 TB | 0.587, 8.9 GB |
| Without warming releases | 0.190, 878 TB | 1.40, 905 TB | 0.413, 11.2 GB |
| Without standing copies | 0.187, 693 TB | 1.45, 563 TB | 0.495, 8.3 GB |
| Without either of those two | 0.291, 606 TB | 1.81, 322 TB | 0.517, 8.1 GB |

- **Fetching ahead is the large lever** for gradual bursts, at 7.6x. It does nothing for bursts that arrive at once.
- **Placing by seconds** is worth 7% alone but 3x beside it, because the baseline's scores cannot see a fetch under way.
- **The reserve** takes 15 to 24% off at full size, for no bytes. On the lab's 64 machines it lost 8% on these seeds and gained 1% on 120 others.
- **Evicting by value does nothing alone,** gains 10 to 16% beside warming, and loses in the lab.
- **Releases and standing copies cover for each other.** A release that was not warmed gets standing copies after its first few starts.
- **Standing copies are the dearest lever:** 190 to 350 TB for 13% of the wait.
- **Spares do nothing here**, since no machine is slow or dies. On the first build, in the standard burst with 5% of machines at quarter speed, spares and moves take p99 from 90.5 s to 22.7 s; with 5% killed halfway, from 35.4 s to 22.7 s.

This generator sends bursts to models in proportion to popularity to the power 0.6. With the power 1, an early build gained 2.1x on at-once-80.
We kept 0.6, the harder case, which had been fixed before any run.

## Whether the simulator agrees
With 0.1.0 it was 31% high in one live run of nine. It charged 0.1 s for a launch, which took 0.07 s then and takes 0.04 to 0.05 s now; beside a mean of 0.2 s that matters.
It now charges 0.04 s. Of seven new runs, six agree within 11% and one is 45% low (0.096 against 0.176 s).

What remains may be chance, although it was low in all three of our `mixed-lab` runs. There only 10 to 40 of about 400 starts wait, and in that run it was 18 live and 10 simulated.
The simulator alone, on that workload with ten seeds for the policy's own random choices, gives 0.073 to 0.156 s. So one run of four minutes cannot
be held to 20%. The means of the three seeds are 0.207 s live and 0.170 s simulated; the baseline's are 1.17 and 1.12 s.

## The re-read
Mean whole wait in seconds, with disks at 5 GB/s and the page cache at 20 GB/s, seed 3. [verify-before-pin.md](verify-before-pin.md) has the real disk.

| | mixed-65 | mixed-80 | at-once-65 | at-once-80 |
|---|---|---|---|---|
| Baseline, which verifies nothing | 6.93 | 7.30 | 7.08 | 7.40 |
| Re-read when the start arrives | 7.38 | | 8.50 | |
| Trust change times; read nothing ahead | 5.50 | | 6.49 | |
| **Re-read, and do it ahead** | 4.26 | 4.44 | 6.77 | 7.08 |

Re-reading on demand loses to the baseline. Done ahead, it also loads the page cache, and beats even trusting the disk when bursts are gradual.
The first version had a longest wait of 116 to 151 s against the baseline's 55 s: best fit stacked several versions' reads on the same few
part-used machines. A disk that is reading now counts double, and a machine keeps at most two copies fresh. The longest wait is then the baseline's or less.
On other seeds it was not: 58 s against 53 s, behind two other reads, or after a late move onto a copy that had yet to be read. The estimate now adds up the reads under way, and a move must promise to halve the wait.

## The budget, and two that failed
The bound wanted is on bytes against a policy that is not running.

1. *A credit for each fetch that a start needed, with a hard stop.* Bursts of large models drained it, and then a release with an expected gain of
   225 starts a copy went unwarmed. Now the price of a background copy rises smoothly as the account empties, so cheap guesses stop first.
2. *The same credit, with the smooth price.* Fine at full size (1.8x the baseline's bytes). Across 20 variations of mixed-lab it averaged up to 3.0x, one
   run reached 14x, and a live run 2.6x. Warming evicted copies, the misses that followed earned credit, and that paid for more warming.
3. *A shadow cache* (`shadow.py`): what the disks would hold with fetching on demand and LRU. Only its misses earn. The same 20 variations now average
   1.2x to 2.2x. The worst of their 80 runs is 2.51x, with six models, where the baseline moves almost nothing.

With the budget all but removed, mixed-65 reached 0.118 s on the tuning seeds for 3,453 TB, nine times the baseline's bytes. Values swing as bursts take
and free machines, so the threefold margin over a victim does not stop churn by itself. The budget does.

## Smaller choices
| Tried (tuning seeds, fetch wait on mixed-65 unless said) | Result |
|---|---|
| Take machines from one end of a fixed order and warm the other, against random choice | 0.285 / 0.322, and 1.27 / 1.34 at once. Kept. It concentrates writes on some drives; the wear budget is only a fleet average |
| Fetch ahead onto the low end too | 0.524 / 0.453. Dropped |
| Expect a burst soon after a release, as earlier releases had | 0.285 / 0.303. Kept |
| Call off fetches at a burst's end unless 85% done, not 50% | 0.298 / 0.306, with 22% fewer unused copies. Settled on 75% |
| A horizon of 1.1 fetch times, not 1.4 | 0.294 / 0.306, but 2.5% of starts waited, not 2.2%. Settled on 1.25 |
| Three times the memory of demand; supply counted mostly as free now; no even share of bursts; a margin of 6 | Each within 4%. Nothing |
| When under 25% of GPUs are free, fetch ahead onto part-used machines; with it, a lower least price (seeds 3 to 5) | mixed-80 went from 0.616 to 0.543 and its refusals from 0.82% to 0.69% (baseline 0.60%), for 15% more bytes. Kept in 0.1.0 |

Two wrong guesses. We expected a burst's rate to be enough to size the fetching ahead; but a 35 s burst of a model that takes 40 s to fetch ends before any
such copy arrives, so the forecast is now capped by what earlier bursts of that size went on to need. And we expected one cold start to be harmless evidence;
it drew a standing copy, so a model must now have been wanted twice.

## Deciding without a scan
An index from (version, free GPUs) to machines would need 50 updates whenever a machine's free GPUs change, one for each copy on it. Instead every set of
machines is the bits of a Python `int`, and a placement is a few dozen ANDs of 1.25 kB. Only this design was built. Disk room does not fit in a mask, so it is
checked on the chosen machine; after one failure all candidates are checked once, and the answer is kept until their pins change.

In 0.1.0 the longest call of `wants` took 67 to 97 ms at 10,000 machines. Reviews, sweeps and advice each had a limit of their own, and the limits added up; a sweep could not be
interrupted; and part of it was the garbage collector. Now one count of effort (`effort.py`) covers a call, and a sweep is a generator that stops when its share is spent.
Counting work, not reading a clock, keeps runs repeatable. The price is that three bursts of 1,000 at once take about eight calls to reach all their machines.
0.3.0's `docs/performance.md` has the timings.

## Offers that fail
Background warming once tried its best 100 offers and, if more were left, began again after about 4 s. On a week of traffic derived from
Alibaba's ServeGen, with an autoscaler period of 600 s, the same offers failed each time. One simulated run each:

| Rule | Tries | Fetches begun | Mean wait, s | Fetched, TB | Run time, s |
|---|---|---|---|---|---|
| Begin again while offers are left (0.3.0) | 1,752,345 | 7,344 | 0.95 | 274 | 159 |
| Begin again only if one succeeded | 111,976 | 6,172 | 1.13 | 242 | 25 |
| **Try each offer once, and again only after new starts** | 72,949 | 6,399 | 1.11 | 232 | 20 |

The retries were not all waste: now and then one met a machine that had just become idle, which made more copies and a shorter wait.
The first row also lacks other changes to placement that the next two have.

## The real scheduler in the simulator
The simulator once drove the planner itself, with its own copy of a start's life, so it knew no deadline and no declared death.
It now runs `Scheduler`, and leaves out only the planning of fan-out trees, which its network model does not use. On the ServeGen week
the mean wait stayed at 1.11 s, and the run time rose from 20 to 28 s. On `mixed-65`, seed 1, the mean wait went from 0.0860 to 0.0865 s.

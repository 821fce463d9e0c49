# The figures of 0.5.0

These were in [the manual](../docs/reference/performance.md) until 0.7.0, and include the only runs on 50 and on 1,000 separate machines. A floor is the model's size over one link.
The disks on one host read and wrote at the speed of memory, which [hid two large costs](honest-benchmarks.md), so those bursts cannot be compared with later ones.

## Cold starts on one host

Quiet, on Zen 3 processors, which have AVX2 but not AVX-512, with the stores in memory. The bursts ran on commit `b97910f`, except the first standard one (`2f62488`), and the other rows on `ad9be15`.
The **standard burst** is 300 replicas of an uncached 128 MiB model on 330 machines in 10 racks, with links of 50 Mbit/s, an origin of 200 Mbit/s and disks 90% full. Its floor is 21.5 s.

| Case | Command | 0.5.0 | 0.3.0 | Target |
|---|---|---|---|---|
| Standard burst, p99 over the floor | `python bench/play.py standard-burst --seed N`, 5100 to 5102 | 1.124, 1.126, 1.101 | 1.102, 1.077, 1.079 | 1.15: met, but slower than 0.3.0 |
| The same with BF16 | `python bench/play.py bf16-burst --seed N`, 5101 to 5103 | 0.795, 0.919, 1.032 | | 0.75: **missed** |
| The standard burst arriving over 120 s, mean over the floor | `python bench/play.py ramp --seed 5101` | 0.132, with 1.03 origin copies | | 0.15: met in its one run |
| 6 GB of BF16 from one holder to three, 10 Gbit/s, over the floor | `python bench/cold_start.py --size 6GB --replicas 3 --gbit 10 --holders 1 --values bf16` | 0.784, 0.793, 0.855 | 1.01, 1.01, 1.01 | 0.8: **missed** once |
| The same at 25 Gbit/s | The same, with `--gbit 25` | 1.19, 1.29, 1.21 | 1.87, 1.95, 1.96 | 0.8: **missed** |
| 9 GB from the origin to three, 50 Gbit/s, seconds. The floor is 1.44 | `python bench/cold_start.py --size 9GB --replicas 3 --gbit 50` | 3.70, 4.12, 4.07 | 10.0, 9.3, 12.1 | |
| The same over a bare copy, with no hash or encryption | | 1.89, 2.09, 2.03 | 5.44, 5.31, 7.09 | 1.5: **missed** |
| The busiest agent in those three cases: cores; anonymous MB | | 3.3-6.7; 72-1,260 | 2.5-5.6; 32-119 | 8; 2,000: met |
| 4.4 GB from one holder to three, 3 Gbit/s, each connection capped at a twentieth, over the floor | `python bench/cold_start.py --size 4.4GB --replicas 3 --holders 1 --gbit 3 --flow-gbit 0.15` | 1.12, 1.14, 1.14 | | 1.15: met |

In every burst all 300 replicas became ready with the right bytes. The origin sent 1.00 copies in the standard bursts and 1.01 with BF16. The BF16 is synthetic, and packs as real weights do.
The second and third runs of `cold_start.py` had `--no-verify`, which skips the untimed re-read of the copies at the end.

| Miss | Bottleneck |
|---|---|
| The BF16 burst | The 330 agents share 32 cores, and the wait follows what the host took from them: 0, 15 and 12% of their time. In the best run, the slowest fetch alone took 0.755 of the floor, and its server 0.04 more. The host also took 5% in the second standard burst. |
| BF16 at 25 Gbit/s | Processor time. The four agents use 46 to 47 s of it, so the target would take 30 of the host's 32 cores. The busiest agent used 6.2 to 6.7 of its 8. |
| 9 GB at 50 Gbit/s | Probably processor time too. The link carries 6.25 GB/s, which is more than one agent relays, and the agents use 2.3 s for each GB stored. |
| BF16 at 10 Gbit/s | Not known. The slow run used no more processor time than the others. |

## On 50 real machines

50 one-core agents in five racks, with links capped from outside and the origin's at four times their rate. Traffic passes through tunnels on the same cores, and processors differ by up to a factor of two.
Each model has 600 MB, so the floor is 48 s at 100 Mbit/s and 24 s at 200. Cells give the slowest wait of three runs over the floor, with the range of the medians in brackets.
0.3.0 ran on the same machines, after 0.5.0 and not in alternation. In each row but BF16, the first run is the agents' first transfer.

| Case | Mbit/s | 0.5.0 | 0.3.0 | Target |
|---|---|---|---|---|
| 45 replicas at once | 100 | 1.18, 1.13, 1.16 (1.11-1.14) | 1.23, 1.19, 1.20 (1.16) | 1.15: **missed** twice |
| | 200 | 1.18, 1.15, 1.19 (1.13-1.17) | 1.18, 1.17, 1.18 (1.14-1.16) | **Missed**; the second is 1.154 |
| The same with BF16 | 100 | 0.797, 0.797, 0.781 (0.74-0.76) | 1.28 (1.22) | 0.8: met |
| | 200 | 0.84, 0.81, 0.84 (0.79) | 1.19 (1.14) | **Missed** |
| Three machines and the leader killed | 100 | 1.18, 1.19, 1.17 (1.12-1.15) | 1.25, 1.74, 1.60 (1.19-1.31) | 1.25: met |
| | 200 | 1.21, 1.18, 1.17 (1.12-1.17) | 1.17, 1.16, 1.18 (1.13-1.14) | Met |
| 16 replicas in four steps | 100 | 1.11, 1.13, 1.12, for 2.3, 1.6 and 1.8 times the bytes | 1.34, 1.30, 1.23, for 2.5 to 2.9 | 1.15: met. Twice the bytes: **missed** once |
| | 200, earlier | 1.16, 1.17, 1.18, for 2.2, 1.9 and 1.7 times | 1.31, 1.37, 1.36, for 2.5 to 2.9 | **Missed** |
| 45 replicas from SeaweedFS | 100 | 1.14, 1.13, 1.19 (1.11-1.13), with 1.03 to 1.04 origin copies | 1.36, 1.32, 1.31, with 1.33 to 1.39 | As from our origin, and 1.1 copies: met |
| | 200, earlier | 1.27, 1.21, 1.25 (1.18-1.24), with 1.03 to 1.05 | 1.26, 1.23, 1.26, with 1.18 to 1.20 | Copies: met. Time: **missed** |

libtorrent, unencrypted and starting no server, took 1.46, 1.51 and 1.31 (1.12-1.15) at 100 Mbit/s, and 1.30, 1.35 and 1.30 (1.12-1.15) at 200. Our median is level with it.
The two earlier rows used packets of 32 kB, which slowed the other rows at that rate by about 0.03. Every replica became ready, and each server checks its bytes.
On 264 such machines at 100 Mbit/s, one burst of 250 from SeaweedFS took 1.11 at the median and 1.15 at p99.

The misses come from TCP sharing full links unevenly and from the slowest processors, which are nearly full at 200 Mbit/s. [The journal](fan-out-time-budget.md) has the time budget.

## On 1,000 real machines

Commit `2f62488` ran on 996 one-core agents in 24 racks, with three controllers and SeaweedFS as the S3 origin. `bench/real_machines/host.sh` sets up such a fleet. Links are capped from outside at 100 Mbit/s
and the origin at 400. Traffic passes through tunnels on the same cores, and processors differ by up to a factor of two. Each model has 600 MB, so the floor is 48 s. Waits are over the floor.
The first four rows ran in turn, three times, so the first run of the first row is the agents' first transfer. 0.3.0 did not run on this fleet.

| Case | p99 | Median | Origin copies | Target for the p99 |
|---|---|---|---|---|
| 950 replicas at once | 1.203, 1.198, 1.188 | 1.163, 1.146, 1.155 | 1.07, 1.06, 1.06 | 1.15: **missed** |
| The same with BF16 | 0.793, 0.788, 0.822 | 0.776, 0.769, 0.775 | 1.18, 1.14, 1.12 | 0.8: **missed** once |
| 300 replicas in four steps, for 1.6 to 1.7 times the bytes needed | 1.130, 1.117, 1.118 | 0.906, 0.910, 0.920 | 1.04, 1.04, 1.03 | 1.15: met |
| 900 replicas, with 50 machines and the leader killed | 1.195, 1.195, 1.189 | 1.152, 1.163, 1.143 | 1.07, 1.06, 1.06 | 1.25: met |
| libtorrent on 950 machines, unencrypted, starting no server | 1.357 | 1.175 | 4.3 | Our median no worse: met |

Every replica became ready, the slowest after 1.21 times the floor. SHA-256 matched on all 9,935 copies on the agents' disks.
Origin copies are counted at its interface, so they include what TCP sent twice. The target of 1.1 was **missed** in the three BF16 bursts and met in the other nine.

## From Kubernetes

The Pods' rows use `unshare -m python -m bench.kubernetes_pods WORKLOAD`, with Kubernetes' default rate limits, from each Pod's creation to its mount. Every mount's bytes are checked.
The three kinds of mixed traffic run at the same time. Our own scheduler's waits include a server's start, and leave out refusals. A Pod that finds no room waits, and is counted.

| Case | Conditions | Result | Target |
|---|---|---|---|
| `standard-burst` by `kubectl scale` to 300 | Quiet; the first is earlier | p99 1.154, 1.137, 1.045 of the floor; 1.00, 1.01, 1.00 origin copies | 1.25: met |
| `ramp`, the same over 120 s | Quiet | Mean 0.112 of the floor; **1.51 origin copies** | 0.25: met |
| `mixed-lab` on 64 nodes, mean wait with the gate; with none; by our own scheduler | Seed 2, quiet. Seed 1, earlier, on 16 cores of a busy host | 0.39; 1.40; 0.32 s. 0.26; 2.05; 0.16 s | Half of no gate: met. 1.2 of our own: **missed**, at 1.25 and 1.6 |
| 2,000 nodes, 200 Pods a second, p99 answer: `python -m bench.kubernetes_gates --seconds 20` | Quiet | 144, 106, 149 ms. On a busy host, 317 to 735 | 250 ms: met |
| A warm Pod on a real kubelet, beyond one with no volume: `python -m bench.warm_pod` | Busy; eight Pods of each kind, at 200 MB and at 400 MB | Median 0.32 s, and up to 0.35 with the gate. An `emptyDir` adds 0.30 s, which is the kubelet's poll. Two Pods of 32 took over 0.5, the worse 0.81 | 0.5 s: met by the median |

# The figures of 0.7.0 and 0.8.0

This was [the manual's page](../docs/reference/performance.md) until 0.9.0. "Now" and "since 0.8.0" stand for commits between 0.8.0 and 0.9.0.

## Bursts since 0.8.0

Each figure is the p99 wait of one run, in [floors](#how-to-read-the-figures), on a host that ran nothing but these. The small workloads ran side by side. Replicas run until all are ready, and every disk begins at its cap.
The command is `bursts.releases WORKLOAD --seed N`, with a new seed for each run. [The journal](where-the-time-goes.md) has the commits, and where the time goes.

| Workload | Floor | Now | 0.8.0 | Target |
|---|---|---|---|---|
| `deep-disks`: 16 replicas on disks that each hold the only copies of 25 models | 8 s | 1.08, 1.07, 1.08 | 9.30, 8.96, 8.81 | 1.2: met |
| `sole-victims --mirror`: each disk holds one such model, as large as the new one | 8 s | 1.10, 1.09, 1.10 | It has no mirrors | 1.15: met |
| `deep-disks-in-a-row`: the worst of three such bursts | 8 s | 1.09, 1.08 | | 1.15: met |
| `deep-disks-origin-away`: the origin is cut off, and a mirror is up | 8 s | 1.14, 1.13 | It has no mirrors | 1.19: met |
| `deep-disks-large`: a model of four reserves, with one store that hashes no faster than it sends | 8 s | 5.21, 5.15 | | None |
| `sole-victims`, with one store that hashes no faster than it sends | 8 s | **5.54, 5.42, 5.45** | 4.64, 4.71, 4.71 | None. It is **slower**, and the origin's rate allows 4.9 |
| `standard-burst`: 300 replicas on 330 machines, of a model that takes 80% of a disk | 21.5 s | 1.20, 1.19, 1.19 | 1.28, 1.20, 1.21 | 1.1: **missed**. The host's 32 cores allow 1.06 |
| `sites-burst`: the worst of eight sites | 16 to 32 s | 1.75, 1.45, 1.19, 1.13, 1.14, 1.13 | 1.54, 2.15, 1.76 | 1.15: **missed** in three of six |

## On separate machines, at scale

[The scripts](../bench/real_machines/) give each node a link that the kernel caps, on virtual machines of two cores whose processors differ by up to a factor of two. Disks are full, and every copy is hashed afterwards.
The thousand replicas ran `2924b167` on 1,080 agents, six to a host, with 120 MB at 20 Mbit/s and a floor of 48 s. The median host was 37% busy. [The journal](at-scale-on-real-machines.md) splits each wait.

| Case | p99 in floors | Origin copies | libtorrent, with 4.0 to 4.3 copies | Target |
|---|---|---|---|---|
| 1,000 replicas in one site | 1.150, 1.145, 1.103 | 1.04 to 1.06 | Unfinished, 1.28, 1.29 | 1.12: **missed** in two of three |
| The same with 5% of the machines and the leader killed halfway | 1.190, 1.173, 1.126 | 1.06 to 1.08 | | 1.2: met |

**No burst among 100 sites has finished on separate machines,** so the target of 1.3 floors is **missed** there. Their requests overloaded `weightline origin`, and a bucket was not tried.
On the same links of 32 Mbit/s, libtorrent's worst site took 1.76, 1.69 and 1.75 floors of 40 s.

## What the fixes of 0.8.0 cost

The two releases took turns on a host that ran nothing else. [The journal](costs-of-0.8.0.md) has the commits and the runs that gave no figure.

| Case | Command | 0.8.0 | 0.7.0 |
|---|---|---|---|
| The standard burst, p99 in floors of 21.5 s | `bursts.releases standard-burst --seed 7101` | 1.27, 1.22 | Unfinished, 1.17, 1.18 |
| A server on 4 GB in memory: the first of six starts; the others | `agent.resident_start --runs 1` | 0.65 to 0.70 s; 0.11 to 0.18 s | 0.11 to 0.14 s; 0.11 to 0.25 s |
| The same on a disk that needs 8 s: alone; the first of three | The same | 8.1 to 8.2 s; 8.6 to 8.7 s | 8.2 s; 8.2 s |
| Publishing 64 MiB among four sites that are 80 ms apart | `publishing.release_roll --bytes 64MiB --machines 3 --runs 1 --pause 2 --retain` | 2.46, 2.44 s | 2.10, 2.01, 2.04 s |
| Placements a second on 10,000 machines. The target of 5,000 is **missed** | `control_plane.load balance peak` | 3,862, 3,529 | 4,215, 3,570, 2,064 |
| A burst in eight sites with full disks: the slowest site's p99, with a floor of 32 s; the worst site's in its own floors. The target of 1.2 is **missed** | `sites.burst sites-burst --seed 7104` | 40.4, 38.5, 38.6 s; 1.84, 1.53, 1.53 | |

## 0.7.0 beside 0.6.0

Bursts onto full disks are two to five times faster than in 0.6.0, and mostly within 25% of what the links allow. Many targets are still missed.
The widest misses are bursts among sites whose disks are full, links of 25 Gbit/s and more, and new releases over fast links.

## How to read the figures

Those below are of release 0.7.0, which their tables call this release, and have not been timed again.

A **wait** runs from the client's request until the server is ready. The **floor** is the time that the model's plain bytes need over the slowest of the origin, the site's link, the machine's link and its disk.
Settings are the defaults, and data is fresh and random unless a row says BF16. A cell lists each run, so **a single number is a single run**. Where both releases have three runs, they took turns.

Every node is a process on one virtual machine with 32 AMD EPYC cores (AVX2, no AVX-512) and 128 GB. Sizes and rates are scaled down together to fit.
**Busy** marks a run on two to four cores of a loaded host. A command such as `bursts.releases` stands for `python -m bench.bursts.releases` ([all benchmarks](../bench/README.md)).
Figures are of the commit named, or of an **earlier** one since 0.6.0.

## Bursts onto full disks

Disks begin at their caps with different contents, and are as slow as the links. Each server reads and checks its files. The **standard burst** is 300 replicas of an uncached model of 128 MiB
on 330 machines in 10 racks, with links of 6.25 MB/s and an origin of 25 MB/s. The command is `bursts.releases WORKLOAD --seed N --checkout DIR`.

| Workload | Floor | p99 in floors | 0.6.0 | Origin copies; 0.6.0 | Target |
|---|---|---|---|---|---|
| `standard-burst` | 21.5 s | 1.25, 1.19, 1.19 | Unfinished, 4.62, 2.23 | 1.00; 1.6 to 2.9 | 1.1: **missed** |
| `mixed-victims`: 8 replicas on 24 machines | 8 s | 1.098, 1.095, 1.097 | 3.47, 2.47, 2.41 | 1.00; 1.1 to 1.8 | 1.1: met |
| `mixed-victims-slow-disks`, at half the link's rate | 16 s | 1.031, 1.030, 1.031 | 2.48, 3.90, 4.67 | 1.00; 1.7 to 3.0 | 1.1: met |
| `bursts-in-a-row` | 8 s | 1.096, 1.100, 1.097 | 4.19, 4.65, 5.17 | 1.00; 1.3 to 1.5 | 1.1: met. One copy read from disks: **missed**, at 1.1 to 1.7 |

The standard burst is of `e3c89932`, and 0.6.0 ran it separately.
The three small cases are of `2e5167ba` and seed 11, side by side on six cores each.

These variants of the standard burst ran once, with seed 7101, and not on 0.6.0. The first five are of `d50e9c28`, the next two of `3f74e83e`, and the last of `6a3beeb6`. Every replica became ready with the right bytes.

| Workload | p99 | In floors | Origin copies | Target |
|---|---|---|---|---|
| `slow-machines`: 5% at a quarter of the rate | 26.8 s | 1.25 | 1.00 | 1.2: **missed** |
| `killed-halfway`: 5% and the leader | 25.8 s | 1.201 | 1.00 | 1.2: just **missed** |
| `three-bursts` at once | 25.2 s | 1.17 | 1.00 | 1.15: **missed** |
| `narrow-racks` | 25.2 s | 1.17 | 1.00 | 1.15: **missed** |
| `bf16-burst` | 27.0 s | 1.26 | 1.00 | 0.8: **missed** |
| `ramp`, arriving over 120 s | 21.9 s, and a mean of 2.7 s | A mean of 0.125 | 1.55 | 0.15: met |
| 300 Pods, from creation to mount: `kubernetes.pods standard-burst` | 24.6 s | 1.14 | 1.90 | 1.25: met |
| `thousand` replicas, with a floor of 40 s | 83.7 s | 2.09 | 1.47 | 1.15: **missed** |

About 0.05 floors go to 300 servers that start together on 32 cores, and the rest to the fetch. BF16 travels packed, but these disks take its plain bytes no faster than the link.
With the changes of `e47e6c37`, one run of `thousand` under a profiler took 1.68 floors and 1.01 origin copies. The host's cores limit its first 15 s, and the kernel takes its launches one at a time ([why](where-the-time-goes.md#a-thousand-replicas-on-one-host)).

## Sites

`sites.burst WORKLOAD` has eight uneven sites, 5 to 340 ms apart, with floors of 16 to 32 s. The runs on full disks are of `3f74e83e` and seed 7104, on 16 cores. Those with `--empty` are earlier, and all but the last shared a loaded host.
Cells give the worst site's p99 in its own floors. Stretched over three sites as one cluster, 0.6.0 took 2.0 to 2.8.

| Workload | Full disks | Origin copies; most into a site | Empty disks | Target |
|---|---|---|---|---|
| `sites-burst` | [Above](#what-the-fixes-of-080-cost) | | 1.19, 1.11, 1.19, 1.21 | 1.2: **missed** on full disks |
| The same if each site pulls for itself; with libtorrent | | | 3.74; 4.69 | |
| `sites-bf16` | 1.41 | 1.24; 0.94 | 1.16 | 0.85: **missed** |
| `sites-origin-away`, in the only holder's floors | 1.23 | The holder sent 1.08 | 1.16 | It sends 1.2 copies: met |
| `sites-one-dies`, among the others | 1.59 | 1.15; 1.03 | 1.21 | 1.35: **missed** on full disks |
| `hundred-sites` | Stopped after 170 s, set-up included | | 1.78, 2.41, 1.88 | 1.3: **missed** |

In a small site with full disks, machines first wait for [custody](../docs/concepts/last-copies.md#the-reserve) of their victims to end. With six cores, of which the host took 5%, 22% and 45%, `sites-burst` took 1.7, 3.2 and 6.9 floors.
In runs beside those, no copy entered a site that held one (`sites-held`), and in the two that finished, a cut-off site started what it held (`sites-cut-off`). Summaries among 100 simulated sites take 0.85 Mbit/s a site, against a target of 1.

Since 0.8.0, on full disks unless a row says otherwise. The live runs had four cores of a loaded host.

| Case | Command | Worst site | Target |
|---|---|---|---|
| 100 sites, simulated, with a floor of 16 s: at once; over 8 s | `simulated.site_trees --seeds 101 102 103 104` | 1.27 to 1.30; 1.29 to 1.37 | 1.3: met; **missed** |
| The same with 48 GB and a floor of 48 s | With `--scale 1000 --longer 3` | 1.10 to 1.32; 1.11 to 1.31 | 1.3: **missed** in two of eight |
| 24 uneven sites, simulated: at once; over 32 s | With `--sites 24 --uneven 4` | 1.25 to 1.26; 1.42 to 1.62 | |
| One gateway for each site: empty disks; full | `sites.burst sites-one-gateway` | 1.09, 1.11; 1.27, 1.39, 1.74 | 1.2: met; **missed** |
| The fastest site dies, among the others | `sites.burst sites-one-dies --seed 21` | 1.43 | 1.35: **missed** |
| One gateway's rate: from its own copy; relayed | `sites.long_path --near --gb 2` | At least 510 and 310 MB/s | |

### On separate machines

Eight sites ran `0377d84d` on 121 virtual machines, nearly all of one core, with round trips of 10 to 340 ms, up to 0.5% loss, and 30 to 60 Mbit/s between sites. Each burst put 200 MB on 96 machines, so the floors are 27 to 53 s.

| Burst | Seconds until each site served | Origin copies |
|---|---|---|
| Empty disks; full disks | 43 to 48; 48 to 53 | 1.00 |
| Machines' own links held to 30 Mbit/s, twice | 84 to 121; 94 to 107 | 3.7; 1.4 |
| One site cut off for 50 s, and another without power for 22 s | 95 and 84, and 49 to 64 for the others | 4.6 |

All 700 servers had the right bytes. The fastest sites were limited by the cores, which also carried the trial's tunnels. [The journal](sites-on-real-machines.md) has the rest.

## Mixed traffic, simulated

`simulated.mixed_traffic WORKLOAD --days 1` compares with a Kubernetes-like scheduler that checks nothing. `simulated.anywhere WORKLOAD` plays the last three rows. All are of `d50e9c28` or `3f74e83e`, with seeds 7101 to 7103.

| Workload and measure | Seconds | The rival | Ratio | Target |
|---|---|---|---|---|
| `mixed-65-reads`, mean wait | 2.2, 2.1, 3.2 | 5.9, 6.2, 8.1 | 0.38, 0.35, 0.39 | 0.35: **missed** twice |
| `at-once-65-reads`, mean wait | 4.3, 4.5, 6.2 | 6.0, 6.3, 8.3 | 0.71, 0.70, 0.75 | 0.5: **missed** |
| The ServeGen trace, mean wait less the server's own read | 0.14, 0.16, 0.13 | 1.5, 1.5, 1.0 | 0.09, 0.11, 0.13 | 0.1: **missed** twice |
| The GenAI trace, mean wait (earlier) | | | 0.750, 0.773 | 0.75: **missed** once |
| `anywhere`, mean wait, beside picking the site with the most free GPUs | 6.4, 5.4, 5.3 | 8.1, 8.0, 8.0 | 0.79, 0.67, 0.67 | 0.5: **missed** |
| Its estimates' error at p90 | | | 10%, 10%, 1% | 20%: met, but 33 to 36% for waits over 10 s |
| `world`: about 2,000 replicas in 20 of 100 sites, among 25,000 machines, p99 | 130, 131, 111 | | 3.11, 1.74, 1.16 floors in the worst site | 1.2: **missed** twice |

The server's own read is a third of the rival's wait in the first two rows, and a burst that arrives at once gives no warning. Weightline moves 1.0 to 1.8 times the rival's bytes, but 2.2 to 2.3 times on GenAI, which **misses** the target of 2.

## Standbys, simulated

`simulated.standbys WORKLOAD --hours 12 12`, and `--hours 24 48` for ServeGen, with seeds 7102 to 7104. Each version may keep four [standbys](../docs/concepts/standbys.md), and an engine needs 60 s to start and 2 s to exit.
A [stand-in](../docs/reference/lab-results.md#the-simulators-model) plays the deployments' loop. The rival keeps spare replicas at fixed counts, which fit the warm-up's traffic and add up to as many GPUs. Its spare replicas give way too.

| Workload | Mean wait over that with no standbys | Launches a start, of at most 1.3 | Over the rival's, of at most 0.8 | Refused, with and without standbys |
|---|---|---|---|---|
| `mixed-65-reads` | 0.38, 0.48, 0.38. The target of 0.5 is met | 1.17, 1.26, 1.17: met | 1.00, 1.02, 1.00: **missed** | 0, 2, 0; 0, 0, 0 |
| `no-groups-90` | 0.45, 0.50, 0.45. The target of 0.55 is met | 1.04, 1.07, 0.98: met | 1.00, 0.95, 1.00: **missed** | 224, 494, 556; 196, 460, 519 |
| ServeGen | 0.22, 0.20, 0.25. The target of 0.35 is met | 1.05, 1.03, 1.26: met | 0.78, 0.82, 0.96: **missed** twice | 61, 6, 0; 0, 0, 0 |

The further refusals come from looser packing, since an activated standby stays where it is. Standbys move 1.1 to 3.2 times the bytes, and the p99 wait is up to 57% longer. [The journal](standby-shares.md) has all the runs.

## Groups and priorities

| Case | Result | Target |
|---|---|---|
| 6 cold replicas of 16 machines on full disks: `bursts.releases parts-burst`, `3f74e83e` | 25.9 s, or 1.21 times one part's floor, with 1.00 origin copies | 1.2: just **missed** |
| A member's machine is lost: `bursts.group_loss`, `92a18515`, in the crowded runs of [many failures](#many-failures-at-once) | Whole 4.2, 4.3, 4.0 s after the loss is noticed. One part moves | One part's fetch, 16 s: met |
| Small starts' mean wait in `groups-90` over `no-groups-90`, simulated | 0.97 | 1.2: met |
| A group's longest wait for GPUs at 90% load: `simulated.queueing`, seeds 7101 to 7103 | 5 minutes on 2,000 machines, but 3.9 hours on 200, where small starts' mean wait for GPUs rises from 0.1 to 4.3 s | None starves: met on the large fleet |
| A burst onto preemptible work (earlier): simulated; `bursts.preemption --machines 16 --few-versions`, busy | 1.08 floors; 1.99, 1.67, 2.05, waiting for custody. The losers were offered for 72 to 78% of that time | 1.15 and 80%: **missed** live |

## Bytes at real rates

These are of `6a3beeb6`, over loopback, encrypted and verified, with the stores in memory.

| Case | Command | This release | 0.6.0 | Target |
|---|---|---|---|---|
| One agent relaying on 8 cores, GB/s. A bare loop does 6.5 to 8.1 | `transfer.relay --gib 8 --rounds 1 bare encrypted` | 5.4, 5.4, 5.3 | 3.2, 4.1, 4.4 | 1.8 times 0.6.0: **missed** |
| BF16 on 16 cores, GB/s | The same with `--fresh --cores 16 bf16` | 4.5, 5.0, 4.5 | | 12.5: **missed** |
| 9 GB from the origin to three machines, s. A bare copy takes 1.9 to 2.7 | `transfer.cold_start --size 9GB --replicas 3 --gbit 50 --no-verify` | 3.6, 3.6, 3.6 | 5.6, 3.6, 4.1 | 1.3 bare copies: **missed**, at 1.8 to 2.0 |
| 6 GB of BF16 from a holder to three, floors of 1.9 s | The same with `--size 6GB --gbit 25 --holders 1 --values bf16` | 1.13 | 1.59 | 0.8: **missed** |
| 9 GB from a far origin, floors of 2.9 s | `transfer.origin start` | 1.19 | 1.32 | 1.15: **missed** |

The limit is processor time: a relay takes 1.3 s of it for each GB, and the bare loop 0.9. A link of over 50 Gbit/s gets more than eight stripes, but on one host a relay [gained nothing from them](fast-links.md).
In the cold starts, the busiest agent used 5.8 cores and 1.1 GB, within its limits of 8 and 2. `--no-verify` skips only the benchmark's own untimed second read.

## Large models

`agent.large_model --disk-rate 20Gbit/s` starts 4.4 GB from a peer over 10 Gbit/s, with 2.2 GB of memory for the agent and its server. The disk is a loop device in memory, with one cap on reads and another on writes.
A cold start's bound is the link's 3.5 s plus the server's own read of about 1.7 s. These are of `3e2e8ed2` on 32 cores, in turn with 0.8.0: three runs on XFS, and then one on ext4.

| Case | Server | Now | 0.8.0 | Target |
|---|---|---|---|---|
| A cold start, over its bound | Reads through the cache | 1.05, 1.06, 1.04; 1.07 | 1.70, 1.67, 1.67; 1.67 | 1.15: met |
| | Reads directly | 1.06, 1.07, 1.09; 1.03 | 1.73, 1.72, 1.71; 1.71 | 1.15: met |
| A second start, s | Reads through the cache | 4.2, 3.6, 3.6; 3.9 | 5.2, 5.1, 5.2; 5.2 | |
| | Reads directly | 3.7, 3.6, 3.6; 3.6 | 5.3, 5.4, 5.3; 5.3 | |
| The agent's reads of the disk, for any of these starts | | 1.00 | 1.88 to 2.00 | 1.05: met |
| The anonymous memory of the agent and its server, MB | | 93 to 164 | 94 to 96 | 2,000: met |

A drive that cannot write and read at the link's rate together would miss the bound.

## New releases

The first row is of `3f74e83e`, the next two of `6a3beeb6` and `3f74e83e`, and the rest are earlier.

| Case | Command | Result | Target |
|---|---|---|---|
| Publishing 2 GiB from a folder; 128 MiB | `publishing.publish` | 1.0 s, or 1.18 to 1.35 times its slowest stage; 0.2 s, or 2.8 to 3.6 times | 1.3: met by the median; **missed** for fixed costs |
| Rebuilding from a delta on one core; on 16 | `publishing.rebuild --gb 4 --files 16 --cores 16 1 --instructions AVX2` | 0.66 to 0.87 GB/s; 11.5 to 12.3 | 1.0 and 20: **missed** |
| Disk writes for 32 `--in-memory` releases | `publishing.drive_wear` | 3.5% of their size | 10%: met |
| A delta's size with 0.6%; 2.1%; 4.7% of real BF16 values changed | `publishing.deltas codec OLD NEW` | 0.29%; 0.84%; 1.7%, a third of XOR+zstd's. 0.6.0 moves 67% | 0.4 of XOR+zstd: met |
| Publishing 2.15 GB with a base; without | `publishing.deltas publish` | 2.4 to 2.7 s; 1.5 to 1.7 s | 1.3 times: **missed** |
| From the save until 40 replicas in four sites serve it, at 1 Gbit/s: by a delta; by whole copies | `publishing.release_roll --bytes 256MiB --retain --in-memory` | 2.1, 2.6, 1.9 s; 5.4, 4.5, 5.5 s | 10 times sooner: **missed**. The delta and its rebuilding take 1.5 to 2.1 s |

## The agent and its servers

These are busy, and of `3f74e83e` unless marked.

| Case | Command | Result | Target |
|---|---|---|---|
| Attaching 50 MB, p99: warm; cold; a plain fetch | `servers.attach wait` | 55, 47, 46 ms; 466, 332, 285; 390, 288, 234 | 100 ms; the fetch + 100 ms: met |
| A prestart whose fetch and start-up each need 8.2 s, on a lone full machine | `servers.running prestart` | 16.3, 16.8, 16.4 s, which is no gain | 9 s: **missed** |
| A new release of a compiled vLLM on a CPU, to its first token: by a reload; by a restart with the old cache; without it (earlier) | `servers.running vllm --rate 25MB/s` | 0.8, 1.2, 0.9 s; 49, 54, 45 s; 131, 148, 146 s | 10 times sooner: met |
| A higher count of a vLLM on a CPU, at `8c573a5f` on a quiet host: to its first token with a [standby](../docs/concepts/standbys.md); with none. A third run passed its time limit of 150 s | `servers.standbys vllm --model distilbert/distilgpt2` | 0.10, 0.11 s, of which a request takes 0.04; 42, 42 s | 0.3 s and one request's time: met |
| From that server's death until its standby is an endpoint | The same | 0.31, 0.31 s | 1 s: met |
| Importing torch under a root agent, over the same by hand (earlier) | `servers.launch --python PYTHON --held` | 0.99. 0.6.0 took 1.5 | 1.03: met |
| Pinning 300 versions of 200 kB at once, at `3e2e8ed2` on 32 quiet cores; 3,000 (earlier) | `agent.many_versions` | 10.8, 9.6, 12.0 s, beside 9.7, 9.2 and 11.9 s for 0.8.0; 87 s | 2 s; 20 s: **missed** ([why](many-small-versions.md)) |
| 1,000 agents, on all 32 cores | `agent.fleet` | Up in 42 s. Each idles at 0.19% of a core and 33 MB | 60 s, 0.3% and 60 MB: met |
| An idle agent with 50 copies | `agent.costs` | 0.37, 0.35, 0.31% of a core | 0.3%: **missed** |

The prestart did hide the start-up, but its fetch took twice as long, since the only copy of a victim was first read at the origin. With 100 MB and a longer pause for that check, one of two fetches was prompt, and the start took 4.4 s instead of 8.5.

## Many failures at once

`control_plane.many_failures CASE` has 24 agents with full disks, 44 replicas, four starts a second, and 8 s to fetch or read a copy. The seeds are 7101 to 7103. The first row is busy, of `3f74e83e`, with both releases side by side.
The others are of `92a18515`, on three cores each beside other benchmarks. The host took 45%, 22% and 5% of the processor time from this release's runs, and 0%, 31% and 10% from those of 0.6.0. A dash is a run that was stopped after 290 s, set-up included.

| Case | This release | 0.6.0 | Target |
|---|---|---|---|
| `catalog`: 36 servers crash in 180 s with no majority | All 44 answer each time. A server is back after 8.3 s at the median, and 10 s at most | 8 answer each time | Its start-up + 2 s: **missed** by about one read of the disk |
| `vanish`: seconds until whole after 7 machines go; after 2 more | 20.9, 16.6, 15.3; 18.5, 16.5, 15.1 | 50, -, 27; 56, -, 71 | 15 s + the start-up: met in the calmest run |
| `power`, with boots over 30 s: seconds until whole | -, 68, 38 | 70, 80, 76 | |
| Copies fetched then; read, for 14 to 17 in use | -, 1.3, 1.2; -, 34, 33 | 14, 12, 9; 90, 84, 89 | One read each: **missed** |
| `heal`: deployments of six that fall short when a long cut ends | -, 0, 0 | 5, 6, 4 | 0: met |

## The control plane

`control_plane.load balance CASE...` has five controllers, and 10,000 agents that speak the real protocol but have no disks. The first three rows are earlier, and the rest of `3f74e83e`.

| Case | This release | 0.6.0 | Target |
|---|---|---|---|
| `peak`: placements a second | 3,482, 3,576, 4,234 | 2,169, 2,566, 2,769 | 5,000: **missed**. [The leader's core](overload.md#the-cost-of-a-placement) is the limit |
| `cold`: 200 starts a second beside three bursts of 1,000, p99 | 155, 155, 138 ms | 1.4 to 3.4 s, timed separately | 250 ms: met |
| `overload`: the share of `peak` that is left beside such bursts | 0.78, 0.75, 0.79 | | 0.9: **missed** |
| `steady`: 200 starts a second, p99 | 61 ms, with controllers of 1.1 GB | | 250 ms and 2 GB: met |
| `burst`: 300 warm replicas in one request | 65 ms | | 500 ms: met |
| The longest answer when the leader fails: `kill`; `pause`; `cut`; `slow` | 1.1; 1.9; 1.9; 3.2 s. No machine was declared dead | | 3 s: **missed** by the slow leader |

`api.bridge` times a change among 2,000 deployments, from sending the call until [the bridge](../docs/guides/bridge.md) answers with it. The host had 32 cores, and the first run lost time to its other tenants.
Each of three runs had 50 changes for each answer. The target is 100 ms. The idle bridge used under 0.01 of a core and 74 MB.

| Answer | Median | Worst |
|---|---|---|
| SRV records | 33, 23, 22 ms | 114, 74, 61 ms: **missed** in one run |
| llm-d's file | 34, 26, 23 ms | 103, 53, 43 ms: **missed** in one run |
| `/prometheus` | 50, 37, 37 ms | 136, 105, 77 ms: **missed** in two runs |
| `/traefik` | 78, 53, 46 ms | 378, 126, 88 ms: **missed** in two runs |

With 2,000 deployments, `apply` writes them all in about 4 s, and finds in 0.2 s that nothing differs. `export` takes 0.14 s (`api.apply`, [one run on a loaded host](fleet-in-a-file.md#times)).

After every controller has restarted, a catalog with a long history serves all clients again in 6 to 9 s, or in 17 s if it must be founded anew (`catalog.reopening`, [timed on an older release](reopening.md)).

## Many names

`publishing.names CASE` puts 70,000 names at the origin, among sites that are 80 ms apart. All but the first row are single runs on four cores of a loaded host.
[The journal](indexes-at-the-origin.md#results) compares them with 0.8.0.

| Case | Result | Target |
|---|---|---|
| `at_once --sites 24`: 64 publishes, in nine rounds on 32 quiet cores | None failed. The p99 was 4.6 to 9.4 s | 5 s: **missed** |
| `stream`: small versions among four sites | 46 a second, and none failed | 50: **missed** |
| `purge` among four sites | 3.2 s, which is 40 round trips and the same with no names | 2 s: **missed** |
| `restore` of a small site, among four; among 24 | 5.4 s; 7.8 s | 15 s: met |

### A full site

`control_plane.full_site` has 70,000 versions, three controllers, and 2,000 such agents with 95 copies each and 2,000 deployments. Each figure is from one run on eight cores of a host
that lost a fifth of its time to other tenants, unless it says otherwise. Those of 0.8.0 are from another script and host.

| Case | This release | 0.8.0 | Target |
|---|---|---|---|
| A controller's memory: in service; after a restart | 576 to 600 MB; 654 to 695 MB | 1,141 MB | 600 MB: **missed** after a restart |
| All machines join: those called silent | None in seven runs | Hundreds | None: met |
| All controllers restart, to the first start | 26 s | 21 to 32 s | 15 s: **missed** |
| A restore, to the first start | 66 s on four busy cores, with no machine silent. Another run had not ended when it was stopped, after about 170 s | 94 to 232 s | 45 s: **not shown** |
| A backup of 326 MB | 5.8 s, with no stall of 0.3 s | A stall of 2.7 s | No stall: met |
| `--machines 10000 --controllers 5`, on 24 cores: memory; the join | 1.25 GB; 127 s, with 1,420 machines called silent | | 2.5 GB: met; none: **missed** |

On 32 quiet cores, in turn with 0.8.0, `control_plane.load balance peak cold` placed 3,578, 3,458 and 3,542 starts a second, against 3,012, 3,620 and 3,649.
The p99 of `cold` was 128, 179 and 139 ms, against 188, 149 and 172.

## After a year

`catalog.year` gives three controllers the 36,500 forgotten machines and 115,000 purged versions of ten files that a year leaves in a site of 2,000.
These are medians of seven calls, from one run on four cores of a loaded host.

| | New | After a year | Target |
|---|---|---|---|
| Sent to a new agent | 4 kB | 955 kB | 1.5 times, plus 1 MB: met |
| `retire` | 12 ms | 91 ms, or 15 ms in another run with the machines alone | 1.5 times: met for the machines, **missed** with the versions |
| `publish`; `purge`; `forget` | 40; 54; 26 ms | 277; 406; 132 ms | |
| The controllers when idle | 0.11 cores | 0.18 cores | |
| A controller's memory; its notes; the catalog | 110 MB; 1 kB; under 1 MB | 497 MB; 8 MB; 523 MB, with the day's request keys | |

## Not measured

- Anything on a GPU, or on a physical network of 10 Gbit/s or more.
- A release of 4 GB on 40 machines, which fits no one host.
- Bursts of F32 or FP8.
- On this release: publishing from a bucket, writing to ext4 beside a bare copy, a warm Pod on a real kubelet, and Mooncake or NIXL beside the relay.

# Where the time of a burst goes

## The method

`python -m bench.bursts.releases WORKLOAD --seed N --checkout DIR` prints these tables. The phases come from the agents' logs and the client's clock, and the cores from samples
twice a second. Every node was a process on one otherwise idle virtual machine with 32 AMD EPYC cores, and each run had a new seed. No run used separate machines,
so the full size here is 330 machines, and not the 2,000 of a real site.

The **limit** is the floor: the model's bytes over the slowest link on its way. Every machine must receive every byte once, and all can do so at the same time.

The earlier bursts flattered the product. They stopped each replica one floor after it was ready, so starts that still waited moved to warm machines, and 4.7 floors looked like 2.2.
Replicas now run until all are ready. `deep-disks` is new: each disk holds 25 models, and each of them is the only copy in the site.

## Release 0.8.0

These are the median runs of three. Times are seconds after the request, when half of the machines, 90% and the last had got so far.

| | `standard-burst` | `sole-victims` | `deep-disks` | `sites-burst` |
|---|---|---|---|---|
| Replicas; machines | 300; 330 | 16; 18 | 16; 18 | About 30; 40 in 8 sites |
| The limit | 21.5 s | 8 s | 8 s | 16 to 32 s |
| p99 in floors, all three runs | 1.28, 1.19, 1.18 | 4.64, 4.71, 4.71 | 9.30, 8.96, 8.81 | 1.54, 2.15, 1.76 |
| Fetch began | 0.8, 1.1, 1.2 | 0.5, 29.3, 29.3 | 48.5, 63.5, 63.5 | 4.2, 10.1, 15.2 |
| Fetched | 22.9, 23.0, 23.1 | 8.7, 37.5, 37.5 | 56.5, 71.5, 71.6 | 30.1, 43.1, 43.1 |
| Ready | 24.7, 25.4, 25.5 | 8.8, 37.7, 37.7 | 56.7, 71.6, 71.7 | 30.2, 43.3, 43.3 |
| The first 90%, mean: waiting for room | 0.8 | 12.2 | 37.7 | 4.3 |
| Receiving and passing on, at the link's rate | 21.5 | 8.0 | 8.0 | 21.9 |
| Waiting for a source | 0.6 | 0.3 | 0.9 | 2.3 |
| The disk's last writes, and the pin | 0.6 | 0.1 | 0.1 | 0.1 |
| The server's own start | 1.2 | 0.1 | 0.1 | 0.1 |
| Busy cores meanwhile; of them the agents' | 22.9; 19.5 | 1.8; 0.6 | 1.2; 0.4 | 8.8; 1.8 |

Every start of the standard burst was placed within 0.2 s, and half of them within 0.02 s.

**Why the last were last.** In the standard burst there is hardly a tail. The last three had fetched with all the others, and then waited 2 s for a core, since 300 servers start at once on one host.
In the other three, machines mostly waited: each had to download its victims from the origin before it could begin, and `deep-disks` drew 31 copies' worth from it.

So the first remedy was to change how machines coordinate, with [a reserve](reserve.md) and [cheaper evidence](evidence.md). The second was to [give each agent less to do](fewer-wake-ups.md).

## After each change

Cells give the p99 in floors of three runs. The small workloads ran side by side.

| | `sole-victims` | The same with `--mirror` | `deep-disks` | `sites-burst` |
|---|---|---|---|---|
| 0.8.0 | 4.64, 4.71, 4.71 | | 9.30, 8.96, 8.81 | 1.54, 2.15, 1.76 |
| The reserve alone, with every victim read whole (`bfe4a3aa`) | 6.67, 6.74, 6.58 | | 3.38, 3.52, 3.67 | 2.71, 2.80, 3.07 |
| And the table of evidence (`b25ec165`) | 9.57, 9.37, 9.36 | 1.08, 1.12, 1.07 | 1.08, 1.07, 1.08 | 1.37, 1.37, 1.21 |

The hypervisor withheld 4 to 12 cores during the last row's `sites-burst`.

The reserve alone made two workloads slower, which we had not expected. Fetches began within 0.1 s, but then shared the origin and the site's link with the reads of their own victims.
With the evidence, half of `deep-disks`' fetches begin within 0.04 s, and a link is idle for 0.35 s in all.

## The standard burst afterwards

`373eb0b3` has the reserve, the evidence and fewer wake-ups. It took turns with 0.8.0, and is **slower**: 1.45, 1.39 and 1.41 floors against 1.28, 1.20 and 1.21. These are the median runs.

| | 0.8.0 | `373eb0b3` |
|---|---|---|
| Fetch began: half, 90%, last | 0.8, 1.3, 1.5 | 0.4, 1.1, 2.5 |
| Fetched | 23.3, 23.4, 23.5 | 28.5, 29.7, 30.2 |
| Ready | 25.3, 26.0, 26.1 | 29.2, 30.1, 30.4 |
| The first 90%, mean: waiting for room | 0.9 | 0.6 |
| Receiving and passing on, at the link's rate | 21.5 | 21.5 |
| Waiting in mid-fetch | 0.9 | **5.7** |
| The disk's last writes, and the pin | 0.6 | 0.2 |
| The server's own start | 1.3 | 0.5 |
| Cores of the agents; of the origin | 20.3; 0.0 | 12.2; 0.7 |
| Copies' worth that agents read back from their disks | 2.4 | 9.2 |

The agents use 40% fewer cores, and every phase but the fetch is shorter. Machines now mostly wait, all together, so there is still hardly a tail.

## The trace

We had guessed that the reserve had not formed, or that relays' head starts ran out. Both were effects. Every agent then logged its orders, plans, questions and answers, and one run of each workload showed the cause.

**The standard burst.** At 0 s nearly every copy was marked. By 0.2 s most marks had gone, since [the spare receivers had landed on the custodians](bugs/spares_took_a_bursts_marks_away.md).
The machines asked for 3,700 looks at once. The origin answered about 45 a second, the rest timed out and were asked again, and 231 machines got their room only after 10 s.
The nine copies that were read back were custody going round among machines that all evicted.

**`sole-victims`.** The two spares added their victims to the origin's sixteen. When the first machine had its room, [all starts changed places](bugs/starts_changed_places_among_head_starts.md), and every hash began again.

| Change | What it gained |
|---|---|
| Looks that wait together share their work | 250 looks at 60 of the same 240 files took 0.48 s instead of 1.9. With no file in common they took 1.4 s instead of 2.0 |
| With that: spares only where room is ready, and no custody for a machine that is making room | On a busy host, 1.56 floors became 1.13, and 3,700 looks became 730. These were not timed apart |
| A start takes marked copies before those that need a look | About 40 looks, on another seed. The wait was the same, and so was that of simulated mixed traffic |
| A head start is not taken for room, and no spares on last copies | `sole-victims` went from 9.4 floors to 5.4 |
| No refill for 2 s after a fetch | 1.185, 1.186, 1.185 against 1.202, 1.194, 1.189. **Not kept:** it is under 1%, comes from sharing one host, and broke five tests |

## Now

On quiet cores, with a new seed for each run. The times are of the median run, and 0.8.0's are from above.

| `standard-burst` | 0.8.0 | `373eb0b3` | `41c1f640` |
|---|---|---|---|
| p99 in floors | 1.28, 1.20, 1.21 | 1.45, 1.39, 1.41 | **1.20, 1.19, 1.19** |
| Fetch began: half, 90%, last | 0.8, 1.3, 1.5 | 0.4, 1.1, 2.5 | 0.7, 1.1, 1.4 |
| Fetched | 23.3, 23.4, 23.5 | 28.5, 29.7, 30.2 | 23.0, 23.1, 23.2 |
| Ready | 25.3, 26.0, 26.1 | 29.2, 30.1, 30.4 | 25.0, 25.5, 25.7 |
| Waiting in mid-fetch, mean | 0.9 | 5.7 | 0.7 |
| Cores of the agents; copies read back | 20.3; 2.4 | 12.2; 9.2 | 12.0; 0.7 |

The last column did not take turns with 0.8.0. On another host, whose cores are faster but were shared with other work, three seeds gave 1.13, 1.12 and 1.15.

The small workloads ran side by side on quiet cores, after those changes.

| Workload | p99 in floors |
|---|---|
| `sole-victims`; with `--mirror` | 5.54, 5.42, 5.45; 1.10, 1.09, 1.10 |
| `deep-disks`; `deep-disks-in-a-row`; `deep-disks-origin-away` | 1.08; 1.09, 1.08; 1.14, 1.13 |
| `deep-disks-large` | 5.21, 5.15 |
| `sites-burst`, seeds 8301 to 8303 and 8401 to 8403 | 1.75, 1.19, 1.14; 1.45, 1.13, 1.13 |
| The first three of those before [a circle was ended](bugs/machines_left_each_other_a_last_copy_in_turn.md), while other runs' set-ups kept half of the cores busy | 1.81, 1.19, 1.80 |

Nine further runs of the deep disks gave no figure, since filling four such fleets at once outlasted their time limit.
One run of `release-stream` on a busy host brought 17 MB into each site for thirty releases of 40 MB, counting control traffic. No update waited over 4.1 s.

Later the standard burst took turns with 0.8.0 on quiet cores, with seeds 9410 to 9412: **1.21, 1.18 and 1.18** floors beside 1.31, 1.18 and 1.25, with the agents on 12 cores against 20.
About 0.7 s passed before the fetch, the link was idle for 0.8 s, the disk and the pin took 0.5 s, and the server 1.1 s.

## A thousand replicas on one host

`thousand` took 2.09 floors in 0.8.0. This is one run with [longer runs and shared steps](fewer-wake-ups.md#a-second-round), and with `perf` sampling all cores 29 times a second. It took **1.68** floors of 40 s.

| | Seconds | What the host did |
|---|---|---|
| Before the fetch | 3.4 | Each agent has about 200 ms of work to do once: evictions, looks at the origin, handshakes, and starting its keeper and mapper |
| The link is idle | 11.1 | That work gets only the cores that fetching leaves, so it lasts about 15 s. 859 times a machine left a source that had not begun, and 565 times one connected to a controller again |
| The disk and the pin | 2.5 | |
| The server | 7.5 | Up to half of the cores were idle |

**The launches queue in the kernel.** `pivot_root` looks at every thread of the host, in `chroot_fs_refs`, and the host had 20,000. During the launches that function had 2% of all samples, or most of one core,
and waits for the lock on mounts and for the list of tasks had 6%. With some 2,000 threads, as on a machine of its own, it takes about 1 ms.
From these samples we conclude that it keeps other mounts waiting, so that the time of a burst's launches grows as the square of the machines on one host. We did not run a burst without it.

| Way round it | Why it was not built |
|---|---|
| Moving the new root over the old one, with `chroot` | The machine's mounts would stay in the server's namespace |
| A waiting keeper pivots into an empty root ahead, and the server enters that | It reorders the confinement, in two kinds of namespace, for a gain that only a lab would see: perhaps 0.04 floors of the standard burst, and 0.15 here |

Two wrong turns: we first suspected the host's memory, but 23 GB were always free. And a run under `perf record` without `-a` took 2.40 floors, and in the standard burst showed only a third of the agents' time,
probably because every thread then has a counter for each of the 32 cores.

## What stands in the way

**The standard burst** misses 1.1 floors, which is 23.6 s, by 1.9 s. What is left is the cost of running 330 machines on 32 cores, as a profile of the whole run shows.

| | Seconds | Why |
|---|---|---|
| The link | 21.5 | |
| Until the last fetch begins | 1.2 | 30 core-seconds, or 90 ms a machine: 13 evictions, the fetch's threads and handshakes, and starting the mapper and the keeper |
| The trees' depth | 0.3 | |
| From the last byte to the last ready server | 2.3 | 40 core-seconds, or 130 ms a machine |

The 300 servers alone, started by a bare loop on files in memory, take 1.0 s and 28 core-seconds. So this host's bound is about 21.5 + 0.3 + 1.0 s, or **1.06 floors with agents that cost nothing**,
and 1.12 if the present work were spread perfectly over all cores. During the launches only 11 to 22 cores were busy, and the kernel's top entries were waits for a lock. That is probably [`pivot_root`](#a-thousand-replicas-on-one-host) too.
A machine of its own pays only the 220 ms, which would make about 1.03 floors.

**`sole-victims` with one store** takes 5.4 to 5.5 floors, against 4.7 in 0.8.0. We had put its bound at 4.25, which was wrong. The origin needs 4.0 floors to hash the sixteen victims, and the machine whose victim is last
must then still fetch the nine tenths that did not fit. That makes **4.9 floors**, and the simulator now gives 4.93. Release 0.8.0 got below that only by keeping reads that it had made beforehand, which could lose a version.

**`sites-burst`** meets 1.15 on half of the seeds. We traced the worst, 8301, on a busy host, where it took 1.65.
The eight sites formed one chain, and the five slow ones were the fourth and all beneath it. One of that site's two entrances waited over 20 s for the origin to hash its victims.
Its head start was 11 MB, or under 4 s, but it stayed an entrance until 7.7 s. A spare in the same site had four further victims hashed meanwhile.
The next step is for a fetch to report that its head start is spent as soon as it is, and for a machine that awaits a proof to be no entrance. Neither has been built.

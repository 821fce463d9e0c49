# The seconds around the fetch

**Problem.** The standard burst has a floor of 21.5 s and a target of 1.15x, so everything that is not moving bytes must fit in
3.2 s. In one run the servers alone took 2.3 s. Agents log when they evict, begin a fetch, finish it, launch and see a server
ready, and the medians below come from those lines, over 300 agents with their disks in tmpfs.

The VM's 32 cores were shared with other heavy work (load average 50 to 390). The phases below moved by far more than the noise;
the bursts' totals, from 1.21x to 1.78x, did not, and say nothing about these changes.

## After: from the last chunk to a ready server

| Checksum server | Fetched to launched | Launched to ready | Last fetch to last ready |
|---|---|---|---|
| `read` into a buffer | 0.67 s | 1.90 s | 3.1 s |
| `mmap` with `MADV_SEQUENTIAL` | 0.22 s | 0.21 s | 0.16 s |

Four more runs with `mmap`, under heavier load, had 0.25 to 0.69 s from launch to ready.

We first suspected Python's start-up, but the server takes 13 ms of CPU to start, and alone it hashes 128 MiB in 21-34 ms whether it
reads or maps. The difference appears only with many processes on pages that have never been read. With 64 at once, each:

| Access | Kernel time, first pass | Second pass |
|---|---|---|
| `read` | 276-330 ms | 30 ms |
| `mmap`, with or without `MAP_POPULATE` | 271-290 ms | 26-31 ms |
| `mmap` with `MADV_SEQUENTIAL` | 26 ms | 26-28 ms |

That fits the kernel moving each page to its active list under one lock, which the advice turns off; we did not profile the kernel
to confirm it. It is a cost of 300 machines sharing one kernel, and a server that reads plainly still pays it in a local cluster.

The agent's own part was kept short from the start: [no record is synced](pins-and-adoption.md), the fetch's hashes stand in for a
re-read, and the keeper is already running.

## Before: eviction

Every machine in the burst must first evict about 144 MB. Freeing 43 GB of pages at once held every fetch back.

| Freeing | From deciding to evict to beginning the fetch, two runs |
|---|---|
| All before the fetch | 2.14 s, 2.94 s |
| Beside the fetch | 0.04 s, 0.04 s |

The agent now unlinks a victim while holding it open, frees one second's worth of the link's rate, begins the fetch, and shortens
the victim at 1.5 times that rate. The work is the same, but it is off the path and spread over the transfer. The names are gone
before the first new byte, and the blocks stay within the cap unless that thread alone stalls for over a second.

Freeing at full speed in the background was the simpler choice, and was not built: it would take the same cores at the moment when
the fetches shake hands, and nothing would keep it ahead of them. With no cap on the link, or with imports, there is no rate to stay
ahead of, so victims are freed first. A victim that is open or linked elsewhere is never shortened.

## On fast links

At 50 Gbit/s the floor for 9 GB is 1.44 s, so tenths of a second count. These are single traces of `bench/cold_start.py` on ext4 and 16 cores, in milliseconds.

| Step | 6 GB in 8 files, from the origin | 9 GB in one file, from a peer, later |
|---|---|---|
| From the orders to files that are ready | 22 | 26 |
| To the first verified byte | 72 | 95 |
| From the last byte to the proof of residency | 65 | 118 |
| Flush and rename | 80 | 16 |
| The checks for the pin and the launch | 27, 26 | 5, 6 |
| The two commits | 8, 11 | 10, 9 |

Between the two, the last writes were started before the mapping, so that they overlap. The mapper also stopped starting a thread for each request: a new thread takes the address space for itself, so the looks
had run one after another. The second trace's files have larger pages too; on the first's layout a check of 6 GB then took 6 ms. Building the mapper's list of touches in ctypes held the interpreter lock,
which we mended after these traces and did not time again. The wait for the first byte was not taken apart.

### Writing to ext4

Eight threads write one file of 3 GiB, and write-back is started as they go. Two runs each.

| Way, in writes of 2 MiB | Into the cache, GB/s | To the sync, GB/s | CPU, s a GB |
|---|---|---|---|
| Plain | 2.4, 2.4 | 2.1, 2.1 | 2.3, 2.0 |
| A mutex round each write | 2.5, 2.1 | 2.3, 2.0 | 0.44, 0.58 |
| `fallocate` first | 3.4, 3.2 | 2.8, 2.7 | 1.15, 0.57 |
| **Both** | 4.6, 4.9 | 3.5, 3.2 | 0.30, 0.30 |
| Both, in writes of 256 KiB; of 1 MiB; of 8 MiB | 2.6, 3.0; 3.8, 5.0; 3.3 | 2.3, 2.6; 3.3, 3.8; 3.0 | 0.56, 0.50; 0.37, 0.29; 0.40 |

Only a write that covers an aligned 2 MiB gives a huge page, which is ten times as fast to map. Files under 2 GiB have chunks of 1 MiB, and so do not get them.
Blocks are not allocated while evicted files are still being freed, since that could break the cap.

### A few slow disks

In `bench.slow_disks`, with two of 40 disks at a sixth of the link's rate, the slowest of the other machines took 1.117, 1.122 and 1.114 of the floor. With no slow disk it took 1.121.
So the slow disks cost nothing there, and the rest is the burst's own overhead with 40 agents on 16 cores. Their page caches never filled, which on real machines was when the others were held up.

## On full disks that are as slow as the link

With different contents on each disk, and disks held to the link's rate, the standard burst took 1.20 and 1.23 floors on a quiet host with 32 cores. Its mean was only 0.7 s below its p99, so nearly every replica lost the time.

The budget below is from the agents' logs. The workload is the standard burst with 22 machines and 18 old versions, seed 7, on four cores of a busy host. The floor is 21.47 s.
Each column is one run, and adds one change to the column before it. The figures are medians in seconds, except for the last two rows.

| Step | Before | Write-back keeps up | Victims go in one turn | No forwarding before there is room |
|---|---|---|---|---|
| From the last decision to evict to the fetch | 0.74 | 0.59 | **0.24** | 0.22 |
| The fetch | 23.67 | 23.57 | 23.55 | **21.82** |
| From the last byte to the launch | 0.48 | **0.16** | 0.24 | 0.34 |
| From the launch to ready | 0.34 | 0.25 | 0.33 | 0.49 |
| The mean wait | 25.96 | 25.15 | 25.05 | 24.29 |
| The longest wait | 29.18 | 27.63 | 28.20 | 29.20 |

- **The trees.** A few machines had to wait for the end of a copy's custody, and were given children all the same. Those took two seconds to find other sources, and at the link's rate nobody below them made that up.
  Such a machine now stays in a last tier until it begins, and then joins as any late one does. The first plan comes before the machine has tried, so the planner goes by the ready room that it last reported.
- **Eviction.** Each of some fifteen victims took two turns of a thread, and each turn freed another second's worth of blocks. So they were all freed before the fetch, which [freeing beside it](#before-eviction) was meant to avoid.
- **Write-back.** It gathered chunks for up to 0.5 s, and a disk that is no faster than the link stayed that far behind to the end. A pause now gathers at most 30 ms of the disk's work.
  In `mixed-victims` this alone took the time from the last byte to the launch from 0.41 to 0.13 s, and the p99 from 1.116 to 1.088 floors.

The last two steps grow when the machines finish together, since they then share four cores. Building a server's root takes 16 ms of processor time, half of it for the allow list, and the keeper is started during the fetch.
The server's own start and hashing take 75 ms when it is run by hand, of which 66 ms are processor time. For 300 servers on 32 cores those two come to 0.15 and 0.6 s. We left both alone.

The longest wait did not improve. In so small a fleet each machine has custody of several copies, and three or four starts have nowhere to go but a machine that needs 5 to 7 s to hand its copies over.
The standard burst's 330 machines each have about a seventh as much custody. It was not run again for this entry.

Two smaller workloads still miss their targets on those cores, with all three changes. `bursts-in-a-row` took 1.13 and 1.14 floors, though two of the second run's three bursts were under 1.09.
`sole-victims` took 1.19 and 1.28, against 1.18 in one run before the changes. There the sixteen looks at the origin end up to 0.8 s apart, and those machines have reported their room as ready, so they still get children.

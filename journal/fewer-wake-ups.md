# An agent's processor time in a slow fetch, and around a launch

## The problem

In the standard burst 330 agents used 19.5 cores, which is 11 core-seconds a GB where a fast relay needs 1. Its shards of 32 MiB have chunks of 128 KiB, so a link of 6.25 MB/s brings 48 a second.
Runs were sized for 100 a second, and so each held one chunk. Every chunk woke Python in four threads, each time with cold caches.

## The roofline

The bytes cost about 1 core-second a GB with warm caches, which is 6 ms a second here. Each chunk needs four wake-ups: for its arrival, its announcement, and each of the two caps.
At about 20 µs they add 4 ms a second. So we expected 10 ms a second at best. `perf` gave the native threads 14, since caches are cold and tmpfs has small pages:
writing 3.2, sending 2.3, hashing about 2, receiving 1.8, the cipher 1.4, and sleeping and waking 1.8.

## What each change gained

Four relays in a chain, in one process on tmpfs, on a busy host. Milliseconds a second for each, and in brackets the times that a thread was given a core.
The changes were timed together, one run each, and are told apart by their threads.

| Thread | Before | After | The change |
|---|---|---|---|
| The stripes' Python | 15.7 (81) | 6.5 (24) | A slow stripe's run lasts 0.15 s (later 0.2 s), up to 1 MiB |
| Sending | 13.7 (119) | 9.5 (105) | The window holds four runs, so requests are longer and fewer |
| Write-back, with its turns on the event loop | 8.7 (77) | 6.3 (54) | It is told of work and does not poll. It waits for 1 MiB at a time, and not for 256 KiB |
| Receiving | 13.2 (118) | 12.7 (144) | None |
| In all | 56 | 38 | |

Files of over 128 MiB have always moved so on slow links, since their chunks take as long. Runs shorten as a stripe nears its end, because other stripes can help only with chunks that have not been asked for.
A new route now wakes the stripe, or it would have waited for the run. A fast link's runs are as they were.
So are those between sites, where the window also bounds the queues.

Real agents played the standard burst with empty disks, on a busy host. Each cell is the median agent's, before and after. The pairs on 14 machines ran side by side, and the others in turn.

| Machines, seed | While it fetches, ms a second | From the request to ready, ms | From the last byte to the launch, s | p99 in floors |
|---|---|---|---|---|
| 14, 7, with runs of 0.15 s | 51.5, 34.6 | 1,176, 829 | 0.17, 0.17 | 1.038, 1.039 |
| 14, 8. From here on runs last 0.2 s, and a busy disk keeps its thread for a whole turn | 43.4, 26.1 | 998, 629 | 0.18, 0.15 | 1.047, 1.042 |
| 8, 9 | 37.3, 26.2 | 854, 635 | 0.09, 0.21 | 1.023, 1.046 |
| 8, 10 | 47.4, 27.0 | 1,080, 654 | 0.13, 0.16 | 1.034, 1.038 |
| 8, 11 | 42.8, 27.8 | 987, 665 | 0.13, 0.15 | 1.034, 1.033 |

That is 30 to 43% less, so the aim of a half was **missed**. With cores to spare the wait is no shorter, and may be slightly longer: the write-back hears of a chunk up to one run later,
and a disk that is exactly as fast as the link never makes that up. The full fleet was not run for this entry.

A fast relay is no slower. `bench.transfer.relay --gib 2 --cores 2` gave 2.02, 2.38 and 2.17 GB/s before, and 2.43, 2.30 and 2.18 after, in turn.

| Not built | Why |
|---|---|
| Longer runs | A wait ends after 0.25 s anyway, and the disk would lag further |
| Pacing the write-back wholly in its thread | It would spare the event loop about 1.5 ms a second |
| Starting each chunk's write-back in the native thread | The lab's slow disk would not see those calls, so the benchmark would flatter it |
| A timer that the announcing thread sets, so that a sender wakes once and not twice | All sleeping and waking is 1.8 ms a second |

## A second round

Python still took half of a slow fetch, and more on the 1.25 MB/s of `thousand`, whose chunks cost little. These are milliseconds a second for each of 30 agents there, from `perf`, one run each on a busy host.

| Thread | Before | After | The change |
|---|---|---|---|
| The stripes' Python | 4.5 | 2.9 | On a capped link a run lasts a hundredth of the fetch, between 0.2 and 0.4 s |
| Sending | 2.8 | 2.2 | The same, since requests are fewer |
| Write-back | 2.4 | 1.4 | The same, and a slow disk's thread waits for its next run itself |
| The event loop | 5.2 | 3.6 | That, and the events of one turn of the loop share a step. A file's room is worked out once |
| Receiving | 2.2 | 2.2 | None |

The standard burst keeps its runs of 0.2 s, since its disk would end later by as much as they grew. A long fetch may notice a silent source up to half a second later.
A fetch's first 1.5 s cost the event loop 60 ms before and after, although under a profiler its steps went from 40 to 12 (the first count is of the standard burst).
The keeper and the mapper, which take 34 ms to start, now do so at any time in the first half of a long fetch. That left 4 ms of it in the first 1.5 s, in one run of 16 machines. No full fleet has run with this.

Twelve machines ran side by side with twelve of 0.8.0. Each cell is the median agent's milliseconds a second in mid-fetch, for two seeds.

| | 0.8.0 | Now | Less by |
|---|---|---|---|
| `standard-burst` | 39.0, 39.0 | 25.0, 21.0 | 36%, 46% |
| `thousand` | 24.9, 28.6 | 15.2, 15.7 | 39%, 45% |

So a half is still **missed**. The fleets of 0.8.0 took 1.8 to 2.6 floors and ours 1.15 to 1.4, so its agents may have waited for part of that time.
What is left is flat: the event loop takes two to four steps a second, and half of a relay's time in the standard burst is the bytes' own.

## The first warm start

It took 0.65 s in 0.8.0 and 0.12 s in 0.7.0. We first guessed at the locking of small pages, and then at the 4,000 splices for 4 GB. But the first lock of 1 GiB took 0.33 s, and later ones 0.08 to 0.11 s.
Each spliced MiB takes a descriptor, and each time that a process with threads doubles its table of them, the kernel waits for every core. The mapper and its twin now grow their tables before they have threads,
which takes 256 kB each, and so does the agent. The two also lock side by side.

The first lock of 1 GiB then took 0.11 s, and later ones 0.09 s, so locking side by side gained no more than the noise. In `bench.agent.resident_start`, one run each, the first start went from 0.65 to 0.21 s.
Later ones took 0.11 to 0.13 s on both. The rest is the twin's own start, its mapping and the splices, none of which 0.7.0 waited for.
Larger pipes would allow splicing in several threads, but need a capability that this host refused.

A later trace on four busy cores put the first start of 4 GB at 0.16 to 0.21 s, beside 0.035 s for the server by hand. The lock took 80 to 115 ms of that, most of it in splices, at 13 ms a GB.
An installed machine sets `vm.compact_unevictable_allowed = 0` and makes none. With the splices switched off in the code to imitate that, the lock took 31 to 49 ms and the start 0.07, 0.09 and 0.12 s beyond the server's own.
Locking four files side by side took 80 to 116 ms against 78 to 104, since each mapper still splices one file at a time, and was not kept. On 32 quiet cores of another host, with splices, the first start took 0.35 s beside 0.06, so the target of 0.1 s is **missed** there.

## From the last byte to a ready server

A launch of 128 MiB takes about 120 ms of processor time. The server has over half: 33 to hash, about 15 to map and unmap, and about 13 to start Python. The agent has about 35, and the keeper with the confinement about 20.

- Each of the two checks asked which of a file's first 32 MiB were cached, which took 4 ms in all. It now asks only if the first page is absent. The agent's part was 31 to 39 ms before and 31 to 37 after, so whole runs do not show it.
- We suspected the kernel's one lock on mounts, but all 91 mounts take 1 ms.
- The allow list takes 11 ms, with no hot spot. A waiting keeper could build it during the fetch, but would have to repeat its 270 looks at the launch. That would save about 8 ms, and was not built.
- The 50 to 60 ms of a fetch's first second had no hot spot either, and were left.

# The relay: a ring, joined frames and a limit on cores

The ring, the pool and joined frames were replaced by the design in [native-runs.md](native-runs.md). The limit on cores stays.

## The problem

After `peer-frames.md`, a relay wrote each chunk, read it back for each peer, and would have packed it again for each. It took seven
turns at the interpreter lock a chunk. Nothing bounded its cores, and write-back began half a second late.

## What was built

| Change | Why | Its own gain |
|---|---|---|
| A ring of verified frames | No read-back, no second packing, and peers do not wait for the write | A relay read its files 16 to 24 times for 2,048 chunks. Not timed alone |
| One pool of buffers | A waiting connection held two runs | With 42 versions and 96 peers that never read: 590 MB before, 442 MB after (526 MB with runs of 16 MiB) |
| Frames that join chunks, up to 4 MiB by one stripe's rate | Fewer turns | None: 1.4 GB/s. The rate stayed too low for any chunks to join |
| Runs sized by the whole agent's rate | The same | 1.7 to 2.2 GB/s with runs of up to 16 MiB, which were taken back: see below. Not timed at 4 MiB |
| CUBIC instead of BBR on fast, short paths | BBR cost a prototype a third of its rate | Not timed alone |
| Write-back from the first 10 ms, in a window sized by the disk | The disk idled for half a second | Not timed alone |

The ring lets a frame go as soon as every follower has it. A plain ring of fixed length is simpler, but then each buffer has left the
processor's cache by the time that it is reused. A buffer returns to the pool with its last view, so no rule about who frees it can be broken.

## The limit on cores

Each moving thread charges its own processor time to one token bucket. Affinity would be a harder limit, but it could put the transfer
on the very cores that a server uses, and agents that share a host would need different sets.

## What did not work

- **Sealing and opening in place.** `cryptography` refuses buffers that overlap.
- **One native loop.** Neither `cryptography` nor `blake3` has a C interface, and the system's OpenSSL 3.0 is four times slower at AES-GCM.
- **Runs of 16 MiB in huge pages, with a lock around each file's writes.** I expected the interpreter lock to be the limit. But such runs
  leave the cache: sealing and opening cost 0.45 s a GB each and hashing 0.5, four to six times the prototype's. All three were taken back
  together, so their shares are unknown. In alternation with 0.3.0, with 24 stripes for the starts:

  | Case | 0.3.0 | With these |
  |---|---|---|
  | The relay, GB/s; its bare loop has BBR and CUBIC in turn | 2.44, 2.33, 2.35; 5.7 to 6.2 | 1.73 (instrumented), 2.15, 2.11; 7.2 to 7.6 |
  | 4.5 GB of BF16 from a holder to three, 10 Gbit/s | 4.05 s | 6.56 s |
  | 4.5 GB from the origin to three, 50 Gbit/s | 4.54 s | 7.73 s |
  | 4.5 GB from one holder; from three | 2.07 s; 2.61 s | 2.80 s; 3.38 s |

  Three holders are slower than one here too, for a fifth to a quarter more processor time. The cause is not known.
- **Scheduling.** I guessed that woken threads were queueing behind busy ones. They spent 1.8 of about 20 thread-seconds so. Single runs of 4 GiB on 8 cores, with the long runs:

| Variant | GB/s | CPU, s a GB |
|---|---|---|
| The bare loop | 5.56 | 1.05 |
| The agent | 1.66 | 2.8 |
| A switch interval of 0.2 ms | 2.2 | 2.5 |
| Each thread pinned to a core; with the short interval too | 1.83; 1.75 | 2.3; 2.4 |
| Time slices of 0.1 ms | 2.25 | 2.6 |
| Uploads as `SCHED_BATCH` | 1.92 | 2.45 |
| Runs four times as long | 2.27 | 2.7 |

None was kept: the agent's own run came first, and the rest differ by no more than runs do.

## Slow links

Side by side with 0.3.0 on a busy host, `bench/fanout.py standard-burst` took 39.8 against 30.7 CPU-seconds on 22 machines, and 23.3 against 17.8 on 11.
The kernel's share is now equal, and all of the difference is in the interpreter. It is spread thinly: no function has over 8%.
A chunk arrives every 80 ms, so each runs through cold caches, and the cost follows the amount of code that it passes.

## Why the relay was slower than 0.3.0's, and what mended it

On a quiet 32-core machine the relay above moved 1.57 GB/s against 0.3.0's 2.17, on only four of its eight cores. It was faster with 4 stripes (1.9)
than with 8, and a start with 24 stripes took 7.0 s against 4.0 s. Timing each step showed why: even a send of a few bytes took 2 ms.
Sixteen threads took 12,500 turns at the interpreter lock in 2.8 s, and each hand-over cost about 0.2 ms, probably because waking a thread is dear in a
virtual machine. So the rate follows the number of turns, and a third of them were hashes of single chunks.

Two guesses were wrong. I thought that sealing held the lock, which it does not, and that huge pages or a short switch interval would help (1.56 and 1.52).

| Change, each on top of the last; one run each unless two are given | Relay, GB/s | 4.4 GB to three at 50 Gbit/s | 4.4 GB of BF16 to three at 10 Gbit/s, over the floor |
|---|---|---|---|
| 0.3.0 | 2.16, 2.17 | 3.34 s | |
| 24 stripes, with a thread's clock read outside the lock | | 7.03 s | |
| 8 stripes | 1.55, 1.60 | 3.96 s | 1.39 |
| A run is hashed, packed or unpacked in one native call | 1.72 | | |
| Runs of up to 8 MiB | 1.66, 1.94 | 3.14 s | 0.98 |
| Runs of up to 16 MiB | 1.98 | | |
| 100 runs a second instead of 200 (shipped) | 2.11 | 2.77 s | 0.87 |

Reading a thread's clock through Python was 38% of the samples in which the lock was held, on a busy host. Its gain was not timed alone.

Hashing a run in one call needed a BLAKE3 with a C interface, which the package lacks. `hashes.c` does only whole chunks, and is tested against the package.
A mistake in it could only reject good bytes, since every chunk list is made by the package.

Processor time is now the limit, at about 3 s a GB against the bare loop's 1.2. AES-GCM takes 0.37 s a GB each way on runs that have left the cache,
and 0.055 in cache. The next step is one native loop that receives, opens, hashes and writes slices of 256 KiB. It needs AES-GCM with a C interface.
With 8 stripes a link whose connections are capped at a twentieth is not filled.

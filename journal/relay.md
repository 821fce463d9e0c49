# The relay: a ring, joined frames and a limit on cores

## The problem

After `peer-frames.md`, a relay wrote each chunk, read it back for each peer, and would have packed it again for each. It took seven
turns at the interpreter lock a chunk. Nothing bounded its cores, and write-back began half a second late.

## What was built

| Change | Why | Its own gain |
|---|---|---|
| A ring of verified frames | No read-back, no second packing, and peers do not wait for the write | In a chain, 17 to 24 reads of the file for 2,048 chunks. Not timed alone |
| One pool of buffers | A waiting connection held two runs | With 42 versions and 96 peers that never read: 590 MB before, 442 MB after, and 526 MB once runs could reach 16 MiB |
| Frames that join chunks, up to 4 MiB by one stripe's rate | Fewer turns | None: 1.4 GB/s. The rate stayed too low for any chunks to join |
| Up to 16 MiB, by the whole agent's rate | The same | 1.4 to 1.7 GB/s, in separate single runs beside bare loops of 7.0 and 5.6 |
| CUBIC instead of BBR on fast, short paths | BBR cost a prototype a third of its rate | Not timed alone |
| A lock around writes to one file | Threads that queue in the kernel spin: 1.5 against 0.19 s a GB in a prototype on ext4 | Not timed alone |
| Write-back from the first 10 ms, in a window sized by the disk | The disk idled for half a second | Not timed alone |

The ring lets a frame go as soon as every follower has it. A plain ring of fixed length is simpler, but then each buffer has left the
processor's cache by the time that it is reused. A buffer returns to the pool with its last view, so no rule about who frees it can be broken.

## The limit on cores

Each moving thread charges its own processor time to one token bucket. Affinity would be a harder limit, but it could put the transfer
on the very cores that a server uses, and agents that share a host would need different sets.

## What did not work

- **Sealing and opening in place.** `cryptography` refuses buffers that overlap.
- **One native loop.** Neither `cryptography` nor `blake3` has a C interface, and the system's OpenSSL 3.0 is four times slower at AES-GCM.
- **Scheduling.** I guessed that woken threads were queueing behind busy ones. They spent 1.8 of about 20 thread-seconds so. Single runs of 4 GiB on 8 cores:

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

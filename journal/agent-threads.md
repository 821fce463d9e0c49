# An agent's threads and memory

## The problem

One run of the `thousand` workload used up the host's 32,768 process ids. Some agents had 78 threads, and fetches failed with
"can't start new thread". Nothing enforced the 300 MB of an agent either: the highest figure seen was 235 MB, by luck.

The first suspect was the thread of each inbound connection, lingering after re-plans or piling up in handshakes. That was wrong.

## Finding it

200 agents played `thousand` (seed 5) squeezed onto one core, while a script counted each agent's threads by name. The "before"
run set `TOKIO_WORKER_THREADS=32`, which is what the origin's client chose by itself on the 32-core host. One run each.

| About 110 s into the run | Before | After |
|---|---|---|
| All agents' threads | 5,415, and rising | 1,950, level since 60 s |
| The median agent | 14 | 9 |
| The largest agent at any time | 71 | 43 |
| Of those, the origin client's | 56 | 34 |
| Serving peers, in any agent sampled | 3 | 3 |

Starved machines miss their sources' notes and turn to the origin. The first request starts the Tokio runtime inside obstore, with
a thread for each core of the *host*, for ever, and a second pool that hands results to Python and grows while the GIL is slow to
come. So starvation made 30 to 55 threads in each agent that it touched. Every agent also kept four idle threads of libuv, which
uvloop starts to look up a listening address, even a numeric one, and the disk's pools never shrank.

The "after" run came before the origin's client was started eagerly (below), which adds two threads to an agent that never used it.

## What changed

| Kind | Now |
|---|---|
| The origin client's workers | Two. Its second pool follows the reads in flight, which have a budget |
| libuv's pool | Never started: the agent binds its own sockets |
| Disk jobs | A thread for each job, which ends with it |
| Helpers for syncs and re-reads | One crew for all jobs. The caller works too, so a job needs no helper, and takes them on as they come free |
| Stripes being received | 32 threads, in turns |
| A refused thread | The work waits and tries again |

| Option not taken | Why |
|---|---|
| Park idle connections on the event loop | The count showed that there were next to none |
| A pool of chunk buffers | A buffer is held while a peer is slow, so a few stalled peers would starve the rest. Sending from the file in slices needs no chunk buffer at all |
| Queue whole fetches | Four stalled versions would block a fifth that a start waits for, and two machines could wait on each other's queues |
| `ThreadPoolExecutor` | It keeps its threads, and when it cannot start one it raises but leaves the job queued |

A turn is 2 s, and only ends if another stripe is waiting. It doubles while it brings no chunk, or a slow origin would be
interrupted for ever and a stalled source never judged.

## The origin's client without threads

A fetch from the origin was run under a real `RLIMIT_NPROC` at each value from 1 to 8, lifted after 4 s. Six finished. In the other two
the runtime's first thread was refused: it panicked, poisoned its lock, and failed every later request of that process. Turning the panic
into a retry, the first fix, was useless. The client now starts with the agent, for 5 MB and 6 ms, and then every limit from 3 to 10 finished.

If its second pool is refused a thread, the answer is never delivered and no error is raised. A read that is silent for 30 s is made again.

## Memory

| Part | Bound | MB |
|---|---|---|
| The idle agent, with its libraries | | about 50 |
| 32 stripes, a chunk each and the connection's buffers | 32 x 2.8 | 90 |
| 96 connections, a slice each and TLS | 96 x 0.3 | 29 |
| Reads ahead of the origin, and the client's buffers for them | 67 + 16 x 0.7 | 78 |
| Sum | | 247 |

The counts are enforced; the allowances for buffers inside OpenSSL and obstore are estimates. `tests/contract/transfer/test_bounds.py` fetches 42
versions with the largest chunks at once, from the origin and a peer, while 96 peers ask and never read: 182, 188 and 197 MB.
Outside the bound are chunk lists, which grow with the files being moved, and re-reads, whose workers are processes of their own.

### After a fetch

The idle figure had been taken on an agent that had fetched little. One that had read 750 MB from the origin stayed at 83 and 93 MB in 0.2.0, against a limit of 60,
because malloc keeps what is freed below a block in use. `malloc_trim` every 10 s brought that to 59-61. The last 4 MB went with idle connections to the origin, which
were still open after 100 s. They now close after 10 s, and the agent is back at 55 MB about half a minute after the fetch. A new one has 49 MB, of which 26 are libraries' pages that agents share.

## Reading the origin at full speed

0.2.0 fetched 3 GB from an uncapped origin more slowly than 0.1.0: 2.7-3.5 s against 2.1-2.5 s, six runs each, alternately, in tmpfs on 11 cores. Bounding its memory had cut
the read-ahead from 96 to 64 MiB, and so the ranges from 3 to 2 MiB. It also copied each 256 KiB into a freshly zeroed buffer on the event loop, after obstore had copied it
once already. We did not separate those two causes. Two runs of each variant:

| Variant | Seconds | The agent's CPU, s |
|---|---|---|
| 0.2.0's reader | 2.65, 2.44 | 6.3, 6.1 |
| One streamed piece for each range | 2.74, 2.68 | 5.8, 5.6 |
| **The whole range in obstore's own buffer** | 2.17, 2.05 | 4.6, 4.4 |
| That, and malloc keeping large buffers | 1.91, 1.90 | 4.1, 4.1 |
| That, and the stand-in using `sendfile` | 1.17, 1.21 | 4.9, 4.8 |
| That, and **ranges of 4 MiB** | 0.88, 0.92 | 4.0, 4.1 |

The two in bold ship: 2.17-2.21 s against 0.2.0's 3.25-4.03 s in a busy hour, three runs each. A whole range shows no progress, so it is used only when the rate so far would bring it within 0.8 s; a slow origin is still read in pieces. Keeping buffers
would undo the section above. The stand-in is now the limit, but `sendfile` helps only a plain, unthrottled one on loopback, and uvloop does not offer it.

## Idling

With 50 copies an idle agent used 0.42% of a core. A tick of the state machine takes only 94 µs with warm caches, so we looked at the three threads a second that checked the disk and the runtimes file.
With two threads that stay it used 0.28 to 0.33%. Skipping three ticks in four while nothing is under way brought that to 0.23 to 0.24% in a calm hour, and 0.29 to 0.31% under heavy load.

After a fetch it stayed at 54 to 80 MB for up to half a minute. We guessed at reference cycles, but a collection freed nothing. The memory was the buffers of idle connections to the origin, which close
after once or twice their limit, and malloc kept it until the next trim. The limit is now 4 s, and the agent is back at 36 MB within 10 s.

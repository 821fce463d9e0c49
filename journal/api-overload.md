# A flood must not depose the leader

## Problem
The API shares an event loop with the scheduler and the agents' heartbeats. If one turn of that loop takes about a second, a standby takes over.

`python bench/api_load.py flood` points thousands of connections at the leader, each asking again as soon as it is answered and ignoring
`Retry-After`, while six ordinary clients start ten replicas a second. The runs below are single ones on a shared 32-core machine whose
load differed a lot between them, so compare shapes and not rates.

## Steps
Refusing by the loop's lag was rejected without being built: a big burst makes the leader lag too, and must not turn away its own author.
Calls in progress are counted instead, apart for reads, lists, writes, long calls and streams.

| Step | 2,000 connections, reads | 10,000 connections, reads | 10,000 connections, starts |
|---|---|---|---|
| 1. At most 2,048 calls of a kind | 10,222 served a second, but p99 5.1 s | 11,371 a second | 3,581 a second |
| 2. Accept 32 connections a turn | 9,136 a second, p99 0.6 s | **554 a second; leader deposed** | **957 a second; leader deposed** |
| 3. At most 1,024, and a 429 closes its connection | 5,358 a second, p99 0.9 s | 5,895 a second | 2,781 a second |

The 5 s tail of step 1 was not the handlers. uvloop accepts one connection from a listening socket in each turn: 500 waiting connections took
501 turns, and 17 once the socket was served through 32 duplicates. On a busy controller, every caller without keep-alive would have waited in that line.

Step 2 showed that the slow accepting had been the real protection. A refusal costs nearly as much to parse and send as a read, so 10,000
open connections make a turn long whatever the answers are. A limit on calls does not bound a turn; a limit on active connections does.
With step 3, a refused caller has to come back through the accept queue, so a turn holds the admitted calls and 32 newcomers, and the rest
wait in the kernel at no cost to the loop.

With step 3 the leader stayed in all four cases, and the ordinary clients had no error and no answer slower than 1.2 s, against 2.6 s in step 2.

## What remains
At 2,000 connections a 429 took at most 0.8 s. At 10,000 the kernel's queue of 4,096 overflows, and the slowest flooding callers wait up to
9 s, connecting included. Our own client has moved to another controller by then.

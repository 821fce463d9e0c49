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

## Fair, and on the same connection
Step 3 protected the leader and nobody else. Ordinary clients lost the same lottery for places, then stood in the accept queue behind the
flood, and over HTTPS each refusal would have cost a handshake.

| Question | Chosen | Rejected, unbuilt |
|---|---|---|
| Who gets a place? | A caller may hold only as many as are still free, so there is always room for a modest one | A fixed quota: enough callers still fill the lane. A ticket in the 429 for those who wait: only our client would use it |
| Who is a caller? | Address, token and `User-Agent` | The token alone: a cluster has few. Varying the header dodged this at first; see below |
| What bounds a turn? | At most 256 refusals leave in each. A connection asks again only after its answer, so only the flood waits | Pausing a refused connection for its `Retry-After`: its next refusal would take a second |
| Who goes first at the leader? | A start lets later ones pass for 4 ms for each call that its caller has in progress | A smaller limit for each caller: in an outage its calls would queue for seconds behind each other |

The old benchmark kept 2,000 connections busy, so slow refusals lowered the flood itself. `python -m bench.control_plane flood` now measures
what the API takes and sends ten times that on schedule, on up to 4,000 connections for each controller. Quiet, 10,000 machines, three
alternating runs:

| | Closing | Fair |
|---|---|---|
| Calls answered, over what the API takes | 8.5-8.7x | 10.0x |
| Refusal, median and p99, ms | 855-1,112 and 2,941-3,614 | 18-36 and 408-452 |
| Starts served a second | 1,550-1,991 | 1,250-1,671 |
| Ordinary clients, median and longest, s | 5.2-6.2 and 9.0, with 3 to 16 giving up | 0.7-1.4 and 1.3-3.0, with no error |

Fewer starts are served, because the leader now spends its time on refusals that used to wait in the kernel. What ordinary clients still
wait is the leader's cycle: it also takes its fifth of the flood, and it fetches the flooded version ahead onto thousands of machines.

## Posing as many callers

A flood with a new `User-Agent` on each call was a crowd of modest callers: it could fill every place, and none of its starts yielded at the leader.
Dropping the header would have put a runaway script and the autoscaler on the same host into one queue. So shares now go to an address and token, and its programs
divide that share: a call counts as if each program there held as many places as its own, but never as more than they really hold. (Without that bound, 100 small neighbours
had a busy program refused at 19 calls.) A flood gets half of the places however it names itself, and a modest program beside
one runaway still passes it. A modest program on the same host and token as a flood that does vary the header is not told apart from it.

# Taking the control plane to 10,000 machines

`python -m bench.control_plane` runs five real controllers with etcd against light agents, which use the real link, TLS and messages but
have no disks or servers. Sixteen processes hold them all. "Quiet" below is a 32-core VM that ran nothing else; "shared" is a like one
with a load of 60 to 500, whose figures show shapes and not rates.

## What broke, at which size

| Size | Symptom | Cause | What removed it |
|---|---|---|---|
| 7,000 to 8,700 | Agents connecting at once never all got in | A plain listen queue: each handshake was for a caller that had timed out and queued again | Newest caller first, and hang up on those older than 0.4 s (`net/accept_queue.py`) |
| 10,000 | All got in, but in 40 s, with a thousand going silent on the way (shared) | Handshakes and heartbeats shared one event loop with everything else | Porter processes |
| 10,000 | 16,271 "Fatal error on SSL protocol" in one run, all in agents | Dials that lost a race were cancelled in the turn in which their handshake ended | The loser becomes the standby connection. Dials that timed out in such a turn still logged it (439 times in one run at 4,000), until the handshake got a time limit of its own in place of being cancelled |
| 10,000 | Back from a cut of the whole fleet in 25.8 s (quiet) | Each agent had a dial waiting for every controller: up to 50,000 handshakes for 20,000 connections | Two dials at most: 15.5 s |
| Any | Leader cut off inbound: 2.7 s for an answer, at only 30 starts a second | See "A deaf leader" | A second try in the same campaign |
| 10,000 | The same fault: 449 requests failed after 9 s (quiet) | See "A deaf leader" | A fix to the lab's switch |
| Any, starved | Six or seven leaders in a minute, and no progress | See "A slow catalog" | Patience that doubles |
| 10,000 | `status` took 27 ms, against 1.4 ms at 100 | It visited every machine | Running sums, refreshed for the machines that changed (`controller/api/tally.py`) |

Three more were found by reading, and never measured. Starts were held while *any* machine had registered and not yet reported, which in
a large fleet under a rolling upgrade is always; now that takes 2% of the fleet. Each agent that changed controller had its unchanged
inventory committed again. And a runaway client could fill etcd's quota with keys, which must be kept for a day; they are now bounded.

## Porters

One controller-like process with 2,000 connections spent 3.6 ms on a handshake and 106 us on echoing a heartbeat (shared). At 10,000 machines
each of five controllers has 4,000 connections and 4,000 heartbeats a second. That is 14 s of handshakes, and then 42% of the loop before it
has decided anything; with two of three controllers left it would be all of the loop. Nearly all of it is TLS and system calls.

| Option | Why not, or what it gave |
|---|---|
| Slower heartbeats in large fleets | Every time limit in the design rests on them. Not built |
| The leader sheds its agents | Standbys must follow every commit too, and each takeover would start a migration. Built later, on top of porters |
| Handshakes on threads | Leaves the heartbeats. Not built |
| A separate scheduler process | The profile said no: deciding was 18% of the leader's Python time at full rate. Not built |
| A front process that answers heartbeats itself | An echo would no longer prove that the controller works, so it needs a lease. Not built |
| **Front processes that only decrypt and batch** | An idle controller's own process uses 15 to 18% of a core at 10,000 (quiet), and used 16 to 17% at 2,000 (shared). Its porters use 31 to 46% together |

A porter knows nothing of the protocol, except that a heartbeat may wait 20 ms for company. The controller sees ordinary transports, so the
sessions' code and the seeded simulation did not change. The price is a local hop each way and some memory for each porter.
Porters share one listening socket, and one is added for each 750 connections, so a small cluster has one.

The wrong guess was that placing would need work as well: pipelined commits, or a leaner mirror. With the loop freed, the unchanged scheduler
placed 3,500 a second at 10,000 machines. One transaction at a time is enough, because the batch grows with the load.

## Not paying twice for a handshake

An agent used to hang up when its Welcome was late, and a controller that was still starting closed on each Hello. Either way the agent came
back with a new handshake, just when controllers were busiest. Now an echoed heartbeat means "stay", also before the Welcome. While no
controller has a mirror they all keep their callers waiting, and each greets at most 2,000 a second. Session resumption was not built.

The client had the same habit: against slow controllers it sent a copy of each call to all five within 2.8 s. Once a majority is
silent, the cause is not one dead controller, so it now waits four times as long.

A handshake takes 2.1 ms at each end (a busy machine). Leaving the authority's certificate out of it saved 7%, and Python's `ssl` has no switch for that.
What helped was to make fewer while the fleet arrives. An agent's standby connection competed with others' first ones, so echoes now say when a controller is crowded, and it waits.
An agent on which the door hung up dialled the next controller at once, so now it pauses for up to 3 s. With 7,000 machines on 11 cores, two alternating runs, together with
[the controllers' priority](starvation.md):

| Until all are ready, s | First connections | After a cut of the whole fleet | After a restart of all controllers |
|---|---|---|---|
| 0.2.0 | 17.3, 19.1 | 13.4, 16.6 | 24.8, 26.9 |
| Now | 12.4, 16.1 | 12.8, 13.2 | 16.6, 18.0 |

The work is put off, not removed. At 10,000 machines all were ready after 17.8 and 19.6 s, against 29.6 and 29.8, but spreading them then took 10 to 11 s, against 2 to 3.
In those seconds one run had 619 machines silent at once, and in another a warm start's p99 was 660 ms. The light agents share their cores with the controllers, and now yield to them.

## A deaf leader

The worst single fault is a controller that leads both the scheduler and etcd, and can send but not receive. etcd's followers still hear it,
so they elect only after it has stepped down: 1.1 to 1.7 s in four runs (shared), against 0.5 s for a pause or a cut outbound. The election then
commits the old leader's last transaction. The fence moved, so the waiting campaigns lost, and all standbys gave the dead leader another
0.8 s. A standby that loses to a leader which it cannot talk to now tries again at once, and led 0.09 to 0.18 s after the election.

At 10,000 machines the same case then failed outright. The lab's switch, which cuts etcd's links, found each connection's owner by reading
the descriptors of all of a controller's processes, and porters had just added 20,000 of those. It now looks only at etcd's,
and the longest answer was 1.6 and 2.0 s in two runs (quiet).

Porters also made a new fault easy to picture: a leader whose porter hangs, or whose port is blocked, goes on moving the fence although
nothing reaches it. A standby now takes over when a majority is in touch with it and not with the leader. Asking for a majority keeps one
broken link from passing the lead to and fro.

## A slow catalog

With the processors starved (load 500 to 680), leader after leader was replaced, presumably because commits outlasted the standbys'
0.8 s. A fault run that cut the power of all five controllers did not converge in 90 s. Longer patience for all would break the 3 s
failover, so standbys now tell two cases apart. A leader that still talks and listens to them gets 1.6 s, doubled for each such leader
replaced in the last 30 s, up to 12.8 s. Any other gets 0.8 s, as before.

The next such run converged, but 23 refusals took 10 to 13 s to arrive. A controller that knew it had no catalog still held each call for
6 s, and retries piled up behind it. After 3 s without a commit it now holds a call for 1 s.

At 18 busy loops a core, a controller that woke from a pause of 14 s took 10.3 and 11.7 s over two calls. They had lain unread for about
3.5 s before their 8 s began. A controller now takes its recent standstills, up to 4 s, off that deadline. Starved harder still, in standstills too
short to count, 15 of 6,628 calls got that deadline's own refusal after 10.1 to 11.6 s, so it is now 6 s.

## One wrong clock

A fault run started one controller with its clock days ahead. Once it led, it expired every key (so a retry made a second set of starts),
deleted all ended starts, and set drains that ended days later. Controllers now go by the median of their clocks. That still trusts a
majority, so history does not use it: it ages by a clock that each leader takes over from the last and advances by its own monotonic time.

With 1,000 real agents filling their disks on 22 cores, controllers then logged nine jumps of a clock that never moved. Their peers'
readings were arriving seconds late, for longer than the 2 s that a jump must last. A reading can only be late, never early, so the
highest one is kept now. A clock that really is set back shows in the sender's own two clocks, and is believed at once.

## Where it ended

Quiet, with 20,000 versions and 50 copies a machine. One run for each size, and three at 10,000, of which the first preceded the fixes
to dialling and the switch. The runs at 100 and 1,000 shared the machine with each other.

| Machines | 100 | 1,000 | 2,000 | 10,000 |
|---|---|---|---|---|
| Placements a second, of about 5,000 asked for | 3,453 | 4,135 | 4,399 | 3,247 to 3,540 |
| Answer p99 at 200 starts a second, ms | 27 | 31 | 30 | 44 to 63 |
| One warm start until running, p99, ms | 32 | 30 | 35 | 51 to 70 |
| Longest answer when the leader is killed, ms | 846 | 680 | 765 | 852, 953 |
| Idle controller, % of a core; its porters | 7; 2 | 8-9; 6-7 | 9-11; 9-13 | 15-18; 31-46 |
| `status`, ms | 8 | 7 | 13 | 8, 9 |
| Largest controller with its porters, after the placements, MB | 458 | 539 | 637 | 1,207 to 1,313 |

Restarting every controller took 22 s at 2,000 machines and 25 s at 10,000, so little of it is the agents. A later run of 33.5 s
at 10,000 showed why: replicas rejoin one after another, 6.2 s each, and the catalog opens with the fourth. Three other things were wrong
at that point, and [keeping the leader free](free-leader.md) follows them up: a controller that lost its agents, a leader whose core was
full, and failovers of over 3 s.

## The cost of a start after release 0.3.0

With a new planner, wait records, metrics and more added to every start, `throughput` gave 1,437 placements a second, where 0.3.0 had given about 5,000.
We took that for a regression of over three times. It was mostly the host: at a like load (60 to 90), 0.3.0 gave 1,475. The watch for slow controllers was
suspected too, but the logs of a slow run show no verdict from it. Profiles of the leader and a standby did find four things to remove, none of which changes a decision.

| Cause | Change | Gain by itself |
|---|---|---|
| The machines with a large enough disk were remembered for 64 sizes. With 400 versions in use, many requests scanned all 10,000 machines, on every controller. `bench/planner_scale.py` missed it, since its versions are all of one size | One set of machines for each binary digit of a disk's size, and no cache | A lookup fell from 2,500 us to 2, or from 4,500 to 9 if all disks differ. It had been 21 to 22% of both profiles |
| The index of starts sorted each id in just to take it out again | An id stays unsorted until a list asks for it | 39 to 26 us a start |
| The watch usually showed a commit before etcd answered, so the leader decoded its own writes | It knows its commit by the receipt | Decoding had been 6% of the leader's profile. Not timed by itself |
| The wait metrics looked up each series by its label | They are looked up once | 11 to 5 us a start, on the leader |

To cancel the host's noise, three clusters of 2,000 machines ran side by side, once, each taking 10,625 starts to `running`. The first cause grows with the fleet, so it is small here.

| CPU for a start, us | Leader | Two standbys |
|---|---|---|
| 0.3.0 | 504 | 452, 473 |
| Before | 569 | 482, 460 |
| With the first three changes | 537 | 466, 461 |

## The regression that was real
A quiet run of 0.4.0 gave 2,614 placements a second. It began while agents were still making their standby connections, which 0.3.0's figure had waited for. But there was a real loss too.
With the scheduler alone in one process (10,000 machines, 40,000 starts in requests of 25, each taken to `running`), a start cost 89 us on the leader of 0.3.0 and 144 on that of 0.4.0.
The profile was flat, and choosing the machine was under a third of it. One run each, on a shared host:

| Each row adds to the one before | Leader, us | Standby, us |
|---|---|---|
| 0.3.0 | 89 | 46 |
| 0.4.0 | 144 | 77 |
| Each listener gets only its own kind of record, where nine had tested every change; a report skips the starts that it leaves as they are | 122 | 62 |
| A request's lasting rules are checked once; a start that only changes state skips the index; slots are counted once a batch | 70 | 29 |

Outside the scheduler, the API now indexes a start once it has settled and not at each of its three states, and the audit and recovery no longer see changes of starts. Those were not timed by themselves.
In Python 3.11, `isinstance` that fails on a msgspec class and reading an enum's member each take about 100 ns, which is why the hot loops use `type(...) is` and local names.

The whole system gained far less than the scheduler. In alternation on a quiet machine, 0.3.0 placed 3,209 to 3,865 a second and the new code 3,725 to 4,331; with twice as many asked for, they were level.
So the 4,800 on 0.3.0's page belongs to another host. The scheduler is now about a third of the leader's 200 us a start. The rest is spread over the mirror, etcd's encoding, reports, metrics and the API, and under overload the clients' repeated calls add to it.

Deciding the next batch while the last one commits would use the quarter of its time that the leader idles. It was not built: a machine's declared death is tied to the latest committed revision, which would then be one behind.

## Why a replica takes 6 s to rejoin

It has the catalog after 1.5 s, and then does nothing. A starting etcd proposes an entry that names itself, and opens its client port once it has applied that entry.
A learner proposes as soon as it hears the leader, so the entry is usually inside the snapshot that it is sent next, and is never applied on its own. etcd tries again after 5 s plus two election
timeouts, which no flag shortens. A young catalog has no snapshot and is copied through the log, which is why a restart takes either about 2 s or about 6 s for each replica. 3.5.30 does the same.

| Option | Why it was not built |
|---|---|
| While the catalog is closed, promote learners as soon as etcd allows, and wait only for the last | Saves about 10 s with five controllers. But members would vote before they have been seen to catch up |
| Judge from the learner's log on disk that it has caught up | Saves about 14 s. But the old copy would be deleted on our own reading of a running etcd's files |

Controllers also have to get through each other's doors among the agents: at 10,000 machines their twenty links took 5 s. A caller's role is known only after its handshake.

Servers run on through a restart of all controllers, so we kept the simple rule and its seconds.

## Weeks of starts

`--machines 200 --versions 500 --controllers 3 weeks` makes and stops 630,000 starts, which is three weeks at 30,000 a day (shared, one run,
14 minutes). History is capped at 250,000 starts. etcd's figures include the last two minutes of revisions, so they vary with the pace.

| Starts so far, thousands | 105 | 210 | 315 | 420 | 525 | 630 |
|---|---|---|---|---|---|---|
| etcd's file, MB | 205 | 324 | 333 | 427 | 427 | 427 |
| Of that in use, MB | 205 | 319 | 333 | 418 | 355 | 368 |
| Largest controller with its porter, MB | 251 | 277 | 283 | 283 | 285 | 286 |

The run is too short for a key to reach its day, so key expiry is covered only by tests.

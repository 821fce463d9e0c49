# Many failures at once

Stress runs of 0.6.0 on 48 machines broke no promise, but showed four things that an operator would not accept. A site went dark when a long cut healed. Crashed servers stayed down while the catalog was away.
Nothing was fetched for 17 s after machines vanished. And a power cut with intact disks caused 30 fetches.

## Servers that come back from the dead

| Option | Verdict |
|---|---|
| The lost start runs again | "An end is final" would go, on which event streams, the history and other sites rely |
| A deployment's replicas are never `lost` | Every spot machine that vanished would leave live records for good |
| A new start, and the agent renames its server | The id is in the keeper's record, the log's name and the server's environment |
| A new start, with the ids translated where orders and reports pass | Shipped. It keeps no state, so an agent's restart cannot lose it |

The leader times the other servers' drains, as it does all drains. A group's machines are declared dead in one sweep, since the first death would otherwise stop the rest.
At first a lone member waited 15 s for its peers even if those had been stopped. The fault suite of groups reported that as `partial_group_left`.

Adoption at first undid three things, which an independent test found. The stop of a lost replica was acknowledged and had no effect. A release that a finished roll had replaced was offered again, for 3 s on a real cluster.
And every adapter was unloaded and loaded again, since the report that is adopted has the old id; one from before a restore came back after its detach.
Adopting only while the deployment is short would have mended none of these, since it can be short for any reason.

## Restarts with no catalog

| Option | Verdict |
|---|---|
| Always restart on the machine | Crashes would no longer halt a roll, or move a replica off a bad GPU |
| Report the exit, and restart if no answer comes | Unsafe. A controller may commit that report at any later time, and give the GPUs away |
| Restart only if the orders are already old | Safe, but a server that crashes in the outage's first seconds stays down for all of it |
| Report the server as down, and as exited once the orders repeat that | Shipped. It costs an ordinary crash one more commit |

Every other launch relies on not being offered until it is safe, but routers already have a restarted server's port. A prestarted engine with dummy weights would have answered them, so that one is not restarted.
Reading the disk before every restart would cost a whole read of the model. So that is done only where the server cannot be shielded. Its pages are locked before the launch, since a lock that failed after it left the server answering from a disk that had not been read.

The check `launched_twice` first excused any second launch near a fault of the agent or a controller. Six made-up double launches passed it. It now needs a kill of that very server, while it ran.
With every crash made to restart, as a stalled catalog would, the 17 tests of hooks, attachments, reloads and deployments' calls still passed.

## Spares

Starting the replacement at the first silence would show users a start for each hiccup, and hold GPUs. Asking the planner once for each replica would give them all the same machine.
So spares are chosen together, and counted against GPUs and racks as if they were booked.

Fetching alone did not help: the first run took 25 s. We guessed at the disk, and had spares that hold the copy read it into memory, which was not enough.
Half the replacements still waited 10 to 12 s on a copy that was in memory. Several starts lock the same pages, the first has to start the twin process, and on a busy machine the others gave up after a second.
In three runs 30 of 59 locks timed out. They now queue.

The 15 s used to begin when a machine was called silent, which made 17 s. They now count from its last heartbeat. That alone is 2.5 s of the gain, and a silence of 15 to 17 s now causes a replacement.

## Power cuts

Each replacement counted as demand, so a recovery looked like a burst and was fetched ahead of. And spreading outranks a copy, which sent replicas to whichever machines had booted.
Putting a replica back on its own machine cures both; we did not measure them apart. Waiting one fetch for a machine that is booting costs at most twice the best choice.
It was wasted if the disks were empty, and then put a deployment behind those of a lower priority. So nothing waits once most machines have come back empty, and spares' fetches take their turn at the origin.
Replacing those replicas at once would be sooner still, but would crowd them onto the first machines to boot.
Only a scripted fleet shows that gain. In `bench.many_failures wipe` all machines boot together, and one run of seed 5 gave 23, 28, 21, 29, 37 and 37 s with the change, and 26, 26, 17, 26, 34 and 34 s without.
The third deployment, which is the smallest, is first in both. We have not traced why.

The second read of each copy had already gone with [warm starts](warm-starts.md): four replicas on one machine read 1.00 copies from a cold disk. On tmpfs it still shows as two.

At a busy origin we considered creating deployments' starts one after another. That could not take the origin back from a low priority that began first, so fetches are paused instead.
A fixed number of readers is wrong where each connection is capped, so the number grows while the origin has room. It never shrank at first, and one slow beginning then ended all ordering.
Trying fewer again cost 13 to 17% where the origin was not the limit, so that is done only if its rate is configured.

## Order among sites

Nothing waited in a fleet, since a site that pauses a fetch would hold up those that it feeds, and two could each wait for what the other has paused.

| Option | Verdict |
|---|---|
| One order for the fleet, from the summaries | Not built. Summaries lag by as long as a trial takes. And among 100 sites something is always cold, so a stale measure of the origin could hold low priorities back for good |
| Each site orders what enters it, and leaves the trees of what waits | Shipped. The planner mends those as if the site had gone, so no site waits for another's turn. Sites that need different versions still share the origin evenly |

Three sites of two machines each began three cold deployments of 28 MB at once, with an origin and links of 4 MB/s. The figures span the sites, and two runs with the change or one without.

| Priorities | Before | Now |
|---|---|---|
| Alike in all sites, highest first | All after 27 to 29 s | 14 to 17 s, 22 to 27 s, and 29 s |
| Reversed in one site | All after 23 to 26 s | Each site's highest after 20 to 32 s, and the last after 31 to 36 s |

So orders that differ cost about a third, since the trees keep breaking up. That is why, in a fleet, a version waits only for a higher priority, and not for an equal that is smaller.
With no rates given, a trial was made only for over 30 s of reading. It is now made from 5 s on if the priorities differ, which delays the lower ones by a trial where the origin had room.

## Endpoints when the catalog opens

A replica is listed while no trouble is committed for it, and a closed catalog commits none. So after a power cut, dead replicas were confirmed for the 4 s that machines have to reconnect, and once for 29 s with starved controllers.

| Option | Verdict |
|---|---|
| Call machines silent sooner | It only shortens the wrong answer |
| The first leader commits a reason for every replica | The first lists come before that commit, since the catalog can be read before anybody leads. It costs two writes a replica, and the scheduler would fetch spares after each restart of the controllers |
| Answer 503 until every machine is heard or silent | One dead machine would keep every router on its old list for as long as the controllers starve |
| Each controller lists a replica as unconfirmed until its machines report it | Shipped. It writes nothing |

The doubt begins when a mirror is loaded, or has stood still for 3 s. Tying it to a restart alone misses a controller that outlives the cut, and still has the old reports.
Our first version noticed the stillness at the next commit, and the simulation showed that this controller answered before it.
A router of 0.6.0 reads only the confirmed list. So a call waits up to 4 s from the opening while any replica is in doubt, and a restart of the controllers alone then shortens no list.

## Figures

`python -m bench.many_failures`, seed 1, one run each. Three such clusters shared four cores, on a host with a load of over 80, so servers took seconds to start and boots were late. The last column has the best runs, made with less load and before page locks queued. Other runs of that time took 25 to 36 s after the first loss, and 80 s with 12 fetches after a power cut.

| Case | 0.6.0 | Now | Now, less crowded |
|---|---|---|---|
| No catalog for 180 s: endpoints that answer | 8 of 44 | 44 of 44; back after 0.65 s at the median, and 2.3 s at most | |
| 7 of 24 machines vanish; then two more | 41 s; 70 s | 17.7 s; 16.7 s | 15.8 s; 14.6 s |
| A power cut: all whole after; copies fetched; copies read | 72 s; 18.8; 103 | 56 s; 4.6; 35 | 40 s; 0.2; 25 |
| Wiped disks: each deployment, highest priority first | 74, 65, 79, 65, 20, 76 s | 30, 51, 37, 44, 47, 53 s | |
| A long cut heals: fewest replicas serving | None, in three of six deployments | All | |
| The slowest 1% of starts' waits in the middle three cases | 7.9, 14.8 and 20.6 s | 3.2, 14.1 and 22.7 s | 1.1 and 12.7 s |

About 17 copies are in use. The reads also count those that load idle copies into memory. Another run with wiped disks gave 20, 19, 27, 26, 34 and 35 s, and one before the number of readers could shrink gave 36, 45, 41, 29, 36 and 46 s.

# Bursts under mass faults

On 2,000 real agents, a restart of all of them in a cold burst cost three floors and 8 to 9 copies from the origin, and a loss of power on 400 cost 2.46 floors.

## Who waits for whom

| Question | Chosen | Rejected |
|---|---|---|
| How do registrations and calls share the leader? | Two lines that take turns, each with its own limit | Callers first, since a flood of starts would then keep machines out. A line for each kind of command, since a team that floods would get one share for each kind |
| What does a start get while every machine is away? | It is queued with `machine_silent`, as far as the absent machines have free GPUs | Holding the call, which takes longer than the promised 10 s. A 503, which only moves the wait into the client |
| Does a half-fetched start leave a silent machine? | At once, unless over half of the fleet went within 5 s. It then waits for as long as it had fetched, and for as long as others keep returning | The threshold of a third that puts off deaths, since a cut of a third would then wait for nothing |

A closed connection would tell a restart from a cut more sharply. It was not used, because a machine that is shut down for good closes its connection too.

## Why the burst ran to the origin

A fetch with no plan read the origin after 3 to 6 s. The leader took each such reader for a feed to mend, with a search among up to 400 machines, and gave out no plan until the whole round had ended. So late plans made more readers, and those made the plans later. The count of feeds that decides between mending and building anew left these readers out, and had a floor of 1,000.

These are the leader's steps for one round over 600 machines, as `tests/unit/policy/fanout/test_disorder.py` counts them. A step took 0.6 s on the fleet.

| Machines | Before | After |
|---|---|---|
| 360 read the origin | 157 | 2 |
| 180 read the origin | 14 | 2 |
| 360 have gone | 26 | 1 |
| 60 have gone | 3 | 3 |

A restarted machine's last report also had its dead connections adopted. In a model of 400 machines that return in eight waves, that took up to 13 steps a round instead of 2, and left trees 48 hops deep instead of 15.

## Results

Each figure is one run, and 0.9.0 was not run alternately beside them. The other changes of this release are in them too.

| Case | 0.9.0 | Now | Target |
|---|---|---|---|
| 2,000 real agents on separate machines restart: the last replica, in floors | 2.84, 3.11 | 1.94, or 1.35 beyond the downtime | 1.5 beyond it: met |
| The slowest answer meanwhile | 17.5 s | 2.3 s | 3 s: met |
| 400 of them lose power | 2.46 | 1.81 | 1.6: **missed** |
| `bursts.mass_faults restart`, 100 real agents on a quiet machine of 32 cores | | 1.56, of which 0.47 is the last agent's downtime; 1.2 origin copies | 2 copies: met at this size only |
| `bursts.mass_faults power`, likewise | | 1.54 | 1.6: met |
| `control_plane.restarts restart`, 2,000 light agents, likewise | | 1.54, with a downtime of 0.1 at most; answers within 1.9 s | |

The last three rows are from before the changes to the trees and to the spares. A fault at 9 s that is noticed 2 s later leaves a whole fetch of 20 s for the starts that move, so no loss of power can end before 1.55 floors unless a spare takes them. The further 5 s on the large fleet were not traced.

## Where the leader's time goes

This is the run with light agents. The leader used 20.3 s of processor time in about 31 s, of which the profiler saw 13.3 s. Three steps took over 0.25 s, and none over 0.5 s. There is no such profile of 0.9.0.

| Work | Sampled seconds |
|---|---|
| Taking in messages | 2.3 |
| Planning trees | 2.2 |
| Reviewing machines | 1.2 |
| Passes over deployments | 1.0 |
| The API | 0.9 |
| Following the catalog, with orders | 0.7 |
| Watching and moving queued starts | 0.9 |
| Registrations themselves | 0.04 |

## Left undone

- The reviews of machines in one step are bounded only by the 1,000 pieces of news that it takes in. Putting off a review while its report is already visible would let a roll count a server that has exited.
- All machines were ready 8.8 s after the light agents' restart, and the burst lost about as long. That was not traced.
- With three controllers and 2,000 light agents together on four cores of a busy host, 435 machines were still silent 90 s after a restart. That was before the reports were made cheaper, and was not repeated.

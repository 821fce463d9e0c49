# One queue, whole groups and preemption

Room was kept in two ways: claims, for a roll's freed GPUs, and holding back, for one whole machine. Neither had an order that outlasted a
leader, and five lists of machines to avoid were joined by hand for each move. A group needed K machines at once, and a priority needed an order.

Now a booking is the queued start itself, so ending or unassigning that undoes it. A deployment has one entry, with the GPUs that it keeps and those
that it awaits, and its record stores the entry. Reservations and crowding are two rules in the table of filters. All memory of where starts failed is in `faulty.py`.

A plain start still never waits for GPUs. That keeps the promise of an answer within ten seconds, and a refusal has no side effects. So only a deployment's group is safe from starving.

## What it costs where nothing waits

| | Before | After |
|---|---|---|
| `bench/planner_scale.py 60`, µs a placement, three pairs side by side on a busy host | 177, 185, 122 | 176, 186, 158 |
| `mixed-65-reads`, seed 51, half a day: mean wait, bytes | 2.854 s, 114.2 TB | The same to every digit |
| `at-once-65-reads`, likewise | 5.664 s, 81.46 TB | The same |

In the third pair, calls that did not change were a quarter slower too. At 10,000 machines with 35,000 preemptible starts, the scheduler books a winner of eight GPUs in 0.29 ms,
against 0.11 ms for a start on free GPUs, and a preempting group of 18 in 11 ms.

## How firmly a group reserves

The wrong guess was that a group could reserve as a large single replica does, at once. `bench.queueing` showed otherwise. Machines idle while they empty, the waiting groups
keep a tenth of the fleet reserved for good, and a load of 90% then has no slack left. Waits are for GPUs alone, in seconds, and a start lives an hour on average.

| Machines; seeds | Design | Small starts that waited | Small starts' mean | Groups' mean | Longest |
|---|---|---|---|---|---|
| 200; 1 | No reservations | 2.4% | 1.8 | 589 | 5,848 |
| | Firm at once | 70% | 618 | 2,771 | 6,677 |
| 200; 1, 2 | No reservations | 9.0% | 16.7 | 2,285 | 19,803 |
| | Lends its GPUs once, to small starts only | 36% | 83 | 6,405 | 22,635 |
| | Once, to later groups too | 26% | 118 | 1,184 | 9,578 |
| | Four times, to small starts only | 1.6% | 2.3 | 3,264 | 14,433 |
| | **Four times, to later groups too** | 7.6% | 16.4 | 878 | 8,517 |
| | Eight times, likewise | 2.3% | 2.6 | 816 | 10,660 |
| 1,000; 1, 2 | Firm at once | 2.0% | 2.3 | 24 | 950 |
| | **Four times** | 0.7% | 0.6 | 52 | 2,186 |
| 200; 11 to 13, untuned | No groups | 0.7% | 0.6 | | |
| | No reservations | 0.3% | 0.2 | 485 | 10,250 |
| | **Four times** | 1.0% | 1.2 | 241 | 5,911 |
| 2,000; 11 to 13 | No groups | 0 | 0 | | |
| | No reservations | 0.01% | 0.0 | 4 | 1,009 |
| | **Four times** | 0.18% | 0.0 | 6 | 910 |

Seeds differ more than the better designs do. Eight looked as good as four, but on a fleet that is always full a group waits about one lifetime for each time that it lends, so four was kept.
At 2,000 machines and 90%, reserving gains nothing: best fit leaves enough machines idle. It is there for fleets that are small or full. A group of over a tenth of the fleet lends nothing, which was reasoned and not measured.

Two more rules came from cases and not from figures.

- A group that cannot fit beside work that never ends would hold every idle machine for ever. So it counts only on machines that have room or on which a start has ended.
- `tests.simulation --queues` found two groups that each kept a part of a replica's room, and so waited for each other. A group with no room in sight now keeps whole replicas or nothing.

## Preemption

| Question | Options | Chosen |
|---|---|---|
| What a winner records | The losers' ids go stale when one ends or moves. A count of GPUs needs a matching among winners of different priorities | The GPUs' indexes. The losers are whoever holds them, and to all others they are simply busy, so ordinary placements pay nothing |
| When the drain begins | At the pin, it adds the whole drain to the wait. Ahead of it, as `stopping`, it cannot be undone if the winner goes | Ahead, as a reason on a start that is still `running`. Only the stop is final, and that needs the pin |
| How the winner gets its GPUs | A new attempt would pin again | The same attempt. The agent launches what its latest orders say |
| A change of a deployment's priority | As a release, it would need spare room to roll, on a fleet that has none | Rewritten in place |
| `preemptible` in a backup | It may have been taken back since. Agents know better, but forget it when they restart | A restored deployment gives way to nobody until it is set again. A burst may wait for that |

The seeded simulation found three faults. A drain was timed from its decision and not its commit, and so lasted 4.93 s of 5. A loser stayed drained for one commit after its winner had gone.
A deposed leader missed that a loser had served again, and stopped it after 3.9 s (seeds 147 and 154).

A machine with no free GPU kept no room ready, so preemptible GPUs now count as free there. That change was not measured alone.

| `preempting-burst`, p99 over the floor | Preempting | The same burst onto free GPUs |
|---|---|---|
| Simulated, 330 machines | 1.08 | 1.03 |
| With 5% slow machines, which get no spares; arriving over 120 s | 1.29; 1.07 | |
| Simulated, 22 machines | 3.8 | 3.0 |
| Live, 22 machines | 2.63, 2.72 | 1.80 |
| Live, 16 machines, `--few-versions` | 1.99, 1.67, 2.05, 2.07 | 1.42 |

The live runs shared four cores of a host with a load of 90. In both that were traced, the late winners waited for custody to end on their victims, and not for their losers.
The batch work's own pinned copy leaves fewer victims to choose from. The guess that six older versions would remove that wait was wrong for three machines in fifteen.
The other twelve were placed within about two seconds of the burst onto free GPUs. Losers' servers ran for 93 to 99% of their winners' waits, and were offered for 72 to 87%.

In the simulator, `groups-90` against `no-groups-90` (seed 1, half a day after half a day) gave small starts a mean wait of 2.60 s against 2.56, and a p99 of 26.6 against 23.7.
Those groups are plain starts, so 8 of 371 were refused at the peaks, as were 1.7% of the small starts with groups or without.

Not built: stopping a loser first to free disk room, and spare receivers or fetching ahead on machines that have only preemptible room.

# How standbys give way, and how idle GPUs are shared

A standby must cost no other start anything, and there are seldom enough idle GPUs for every deployment's limit.

## Giving way

The obvious design makes a standby a preemptible start of the lowest priority. It was rejected on reading, and not built. Preemption is a last resort: a start takes
any free GPU first, even if it has to fetch there. A standby beside the only warm copy would have cost that start a whole fetch. Free GPUs are also counted in a dozen
places, such as reservations, warming, estimates and summaries, and each would have needed a case.

So the planner's index leaves a standby's GPUs out of the busy ones, and its copies out of the pinned ones. Every rule then answers as if it were not there.
Only the booking looks: a start whose GPUs a standby has gets `awaited_gpus`, and from there on it is a preemption with no drain.

The planner cannot know exactly what fits on a disk. So the agent says when a fetch lacks room beside standbys, and the leader stops them all. The agent does not kill
them itself, since one may just have been activated. This costs a round trip, and only where pinned copies fill a disk.

A standby is placed only beside its copy, and asks the warmer for one if there is none. Its fetch is then background work in the agent, in the fan-out and between sites
with no new case, and a queued standby never needs to move. Its check before the pin does share the disk with other starts' reads.

## Finding the shares

Each next standby goes to the highest bid: starts an hour, divided by its GPUs and by the square of its number. The rate leaves out the planner's term for the last minute,
since a rush is over before an engine has started. Room is counted for each width and each set of machines, so wide replicas or another pool's demand take nothing in vain.

These runs are of seed 7101, hours 8 to 18, with a limit of 4, a start-up of 60 s and an exit of 2 s. Each row changes one thing against the row that it names. One run each.

| `no-groups-90` | Mean wait, s | Launches a start | Killed | Refused |
|---|---|---|---|---|
| No standbys | 61.4 | 1.00 | | 859 |
| A: by demand, launching into 80% of the free GPUs | 30.9 | 1.37 | 5,075 | 857 |
| A with equal shares | 34.4 | 1.32 | 4,562 | 854 |
| B: A with 55% | 30.3 | 1.30 | 4,183 | 871 |
| A with a pause of two minutes after a kill | 30.0 | 1.28 | 4,597 | 858 |
| C: B, keeping unneeded replicas beyond the share | 30.8 | 1.18 | 5,231 | 849 |
| C with a factor of 1.5 for incumbents instead of 3, and a power of 1.5 | 30.5 | 1.23 | 5,291 | 858 |
| D: B with the pause, dividing anew when the free GPUs change by a quarter | 30.9 | 1.18 | 3,075 | 863 |
| D with 40% | 32.1 | 1.13 | 2,307 | 839 |

The wrong guess was that more standbys mean shorter waits. The last ones are killed by the next burst before they serve, and are launched again into that same burst.
D was chosen, with C's rule, which a full fleet needs anyway: it has no free GPUs, so no replica could ever have stood by after a scale-down.

## Packing

No start is refused for GPUs that a standby has. But in `mixed-65-reads` more were refused all the same. An activated standby stays where it is, whereas a new replica
takes the tightest fit, so sparse machines no longer empty and a burst of whole machines finds fewer.

| `mixed-65-reads`, 13,744 starts | Mean wait, s | Launches a start | Refused |
|---|---|---|---|
| No standbys, with three seeds for the policy | 60.8 | 1.00 | 76, 96, 91 |
| D | 27.4 | 1.21 | 161 |
| D, with no start waiting or breaking up a machine to spare a standby | 27.3 | 1.21 | 176 |
| D, placing standbys on busy machines first, and then beside other standbys | 29.1 | 1.24 | 151 |
| E: D, activating the standby on the fullest machine first | 27.5 | 1.24 | 136 |
| E, placing on busy machines first, and then beside other standbys | 29.3 | 1.26 | 120 |
| E, placing on busy machines first, and sparing nothing | 29.5 | 1.27 | 108 |

Sparing standbys was the first suspect, and shows no effect. E with busy machines first was chosen: it removes about half of the further refusals, for 7% of the wait.

## The comparison

`simulated.standbys`, with seeds 7102 to 7104, which had no part in the choices above. The mixed workloads ran for 12 hours after a warm-up of 12, and ServeGen for 48 after 24.
Those have about 15,000 and 9,900 starts. The code is that of the commit which brought the shares, before it was merged with later fixes to standbys.

| Workload | Standbys | Mean wait, s | p99, s | Refused | Launches a start | Their GPUs | TB |
|---|---|---|---|---|---|---|---|
| `mixed-65-reads` | None | 60.1, 60.3, 60.1 | 60, 67, 61 | 0, 0, 0 | 1.00, 1.00, 1.00 | 0, 0, 0 | 46, 135, 78 |
|  | Equal shares | 22.9, 28.8, 23.1 | 89, 104, 92 | 0, 0, 0 | 1.14, 1.24, 1.12 | 4577, 4801, 4642 | 111, 191, 132 |
|  | **By demand** | 22.8, 28.8, 23.0 | 78, 105, 92 | 0, 2, 0 | 1.17, 1.26, 1.17 | 4612, 4808, 4655 | 115, 200, 145 |
|  | The rival | 22.7, 28.1, 23.1 | 78, 104, 92 | 0, 5, 0 | 1.22, 1.30, 1.22 | 4377, 4681, 4390 | 189, 366, 284 |
| `no-groups-90` | None | 60.6, 60.9, 60.7 | 78, 82, 82 | 196, 460, 519 | 1.00, 1.00, 1.00 | 0, 0, 0 | 117, 231, 133 |
|  | Equal shares | 28.0, 31.5, 27.9 | 98, 86, 94 | 216, 492, 564 | 0.97, 1.00, 0.92 | 1533, 1755, 1720 | 168, 273, 186 |
|  | **By demand** | 27.4, 30.7, 27.3 | 95, 81, 94 | 224, 494, 556 | 1.04, 1.07, 0.98 | 1466, 1626, 1639 | 142, 260, 163 |
|  | The rival | 27.5, 32.3, 27.2 | 95, 105, 94 | 224, 514, 579 | 1.28, 1.30, 1.23 | 1222, 1465, 1430 | 219, 340, 273 |
| ServeGen | None | 60.1, 60.1, 60.1 | 62, 60, 62 | 0, 0, 0 | 1.00, 1.00, 1.00 | 0, 0, 0 | 71, 41, 85 |
|  | Equal shares | 25.1, 24.1, 18.2 | 75, 62, 62 | 25, 0, 0 | 1.01, 0.98, 1.20 | 1261, 1246, 2331 | 163, 123, 198 |
|  | **By demand** | 13.5, 11.8, 14.9 | 78, 62, 62 | 61, 6, 0 | 1.05, 1.03, 1.26 | 1232, 1201, 2315 | 159, 132, 213 |
|  | The rival | 17.3, 14.4, 15.5 | 82, 71, 87 | 28, 0, 0 | 1.22, 1.14, 1.23 | 1125, 1116, 2098 | 238, 176, 326 |

Shares by demand were chosen. They gain nothing in `mixed-65-reads`, where nearly all limits fit, and 2% in `no-groups-90`, where bursts make up the wait. On ServeGen they
cut it by 18 to 51%. Equal shares remain as the lever `--without demand` of the simulator.

The wait meets its targets of 0.5, 0.55 and 0.35 of that with no standbys, within 1.3 launches a start. The target of 0.8 of the rival's is missed. Popularity drifts little in a day,
so counts that fit the warm-up stay good, and this rival gives way and keeps unneeded replicas just as standbys do. It never has all its spare replicas at once, so it holds up to a sixth fewer GPUs.

The deployments' own loop is not in these runs. By estimate it would have taken half an hour each, since a pass looks at all of a deployment's replicas. So drains and the spreading of replicas are left out.

## The further refusals

ServeGen's seed 7102 refuses 61 starts with standbys, and none without. These trials kept narrow standbys off idle machines while those were scarce, and activated none there.

| Scarce means | Mean wait, s | Launches a start | Refused |
|---|---|---|---|
| Never, as chosen | 13.5 | 1.05 | 61 |
| Under 14% of the machines | 15.2 | 1.08 | 23 |
| The same, and such standbys are stopped | 14.7 | 1.16 | 30 |
| Under 30%, and they are stopped | 24.9 | 1.46 | 0 |

That confirms the cause. Only the last removes it, and it misses both targets. Each would also let a ready standby sit while its deployment waits for a new replica. None was kept, so this cost remains.

## What it costs

| | Without | With |
|---|---|---|
| A warm start on a local cluster, without and with a standby on its GPU. The server is a shell, the host is busy, and there are five runs each | 0.045 to 0.059 s | 0.063 to 0.070 s |
| Function calls for a start at 10,000 machines with no standbys, without and with this code | 250 | 253 |

The rate of placements was not timed on a quiet host. On the busy one, a start took 81 to 92 µs of processor time before and 85 to 122 after, with that much noise between runs of one commit.

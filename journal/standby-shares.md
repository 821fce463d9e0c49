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

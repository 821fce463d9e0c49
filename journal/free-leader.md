# Keeping the leader free, and the agents spread

All runs are `python -m bench.control_plane` at 10,000 machines unless they say otherwise. "Shared" is 22 cores of a busy 32-core VM.
`--profile` leaves py-spy's stacks; for single stalls we wrapped the long calls with a wall and a CPU clock.

## The controller that lost its agents

In two of six early runs one controller ended up with almost none, and nothing was logged. The first step was to log why a controller
stops echoing heartbeats. The second run after that said "the leader does not hear it", on two standbys at once, during the first connections.

A porter began at most 8 handshakes in a turn, which seemed to bound the turn. But a handshake has two halves, and the callers decide when the
second comes. Busy callers answered late and together: one porter had 1,508 unfinished and then took a single turn of 3.2 s, all of it CPU.
The first porter also carries the links from the other controllers, so its controller looked deaf and rightly sent its agents away.
Guesses that the logs ruled out: a full garbage collection, etcd's upkeep, and starting a porter.

| Option | Outcome |
|---|---|
| A port or a porter for controllers alone | A new port breaks every firewall rule, and the role is known only after the handshake. Not built |
| At most 100 unfinished handshakes | Callers that never finish would shut the door |
| **The same, each counting for 1 s at most** | Quiet, alternating: the warning came in 2 of 3 runs before and in none of 3 after. The price: all are connected in 14.7-16.5 s, against 11.2-13.1 |

## Rebalancing

Only a controller knows the counts, and only an agent knows whom it can reach. So the controller names a target in its echo of a
heartbeat, and the agent hangs up once it has a connection there. An agent of 0.1.0 ignores the field. Closing connections would have
been simpler, but the agent's standby is any other controller, so half to three quarters of such moves would go to the wrong one.
An agent with an open question, such as a `verify` of hours, is not asked to move, since it would have to begin again.

Before, the five controllers had 910 to 2,909 agents each in the worst of three runs, for good. Now the four standbys are within 3% of
each other 4 to 5 s after the last agent is in. Moving 4,788 agents off one controller took 37 s, and no machine went silent.

## A full core

The leader's samples beside three bursts of 1,000 (three controllers, shared; p99 answer 335 ms):

| Part | Share | What we did |
|---|---|---|
| Its own agents' heartbeats, reports and orders | Roughly a fifth | From 1,500 machines on it hands them all to the standbys |
| Replanning the fan-outs four times a second | 15% | A budget by the number of feeds |
| Reconciling a machine after each report | 10% | Skipped if only the byte counts changed |
| Hearing reports | 10% | One call for each batch |

Quiet, five controllers, alternating: p99 290, 114 and 121 ms before; 60, 302 and 49 after; medians 33-91 against 18-25. The 302 was probably in the
first seconds of its bursts. With three controllers the two standbys become the busiest (84-99%), so the gain there is small.

Those figures flattered both sides. Light agents reported no stripes, so the leader never judged anyone's pace. With real reports one
look at a swarm of 1,000 with 8 stripes takes about 70 ms, and replanning was back at 31% (shared; p99 243 ms). The budget now counts stripes.
It leaves every burst of up to 4,000 feeds at four looks a second, and gives three full-size bursts of 1,000 one look each in 1.4 s.

A budget does not shorten a step. Three more bursts right after the first three gave a p99 of 740 ms (shared), with single looks at a swarm of
300 to 650 ms, much of it working out routes. A large swarm is now planned over several steps, 2,000 feeds at a time, with commits in between.
Its plans still leave together: sent piecemeal, a child would call a parent that has not been told to fetch. The same pair of cases then gave 55
and 63 ms, though on 4,000 machines and three controllers. At 10,000 the first three bursts then gave 49 to 58 ms in three runs,
and 94 ms with three controllers; the second three were not repeated there. Weaving the trees is still one piece.

Not built:
- Relaying progress less often. The fan-out compares parents with children, and reports of different ages would look like disorder.
- Planning fan-outs on a thread. The loop would wait for the interpreter lock after every system call.
- Planning them in another process or on a standby. It would remove the last long steps, but the scheduler's step would stop being one pure call.

## Failovers of over 3 s

A cut of the leader's inbound traffic took 3.2 s in one run (shared), and the election was not the reason. Thousands of fetches were under
way, and the new leader planned all of them before its first commit: 733 ms without a pulse. A standby deposed it, did the same in 719 ms,
and survived only because patience grows with each term. Now the first step of a term plans nothing, and later steps stop after 2,000
feeds. A machine whose plan is not ready gets no guidance until it is. We have no trace of the earlier run that took 3.6 s, so this is only its likely cause.

Slower replanning exposed a latent fault. A machine that left a swarm and rejoined between two looks lost its plan, because the fan-out
sends only changes. Plans are now kept until the fan-out has seen the machine go.

## Warm starts beside three bursts

In `three-bursts` (330 real agents on 22 cores) the slowest warm start took 2.3 s. The leader's longest step used 14 ms of CPU. But calls that used
2 ms of CPU took up to 350 ms, on all three controllers. The slow starts fell in the first 4 s, when 300 agents evict and connect,
and in the second in which 300 servers launch: the one host's cores are full.

To check, the same seed was played with the controllers, the player and the machine that takes the warm starts kept on 4 of the 22 cores.
The slowest of the 48 warm starts then took 74 ms, and the bursts 1.07 times their floor against 1.10. Each was one run, half an hour
apart, so the host's other load differed too. [A profile](starvation.md#warm-starts-beside-three-bursts) later showed where those cores go.

## 1,000 real agents

`python -m bench.real_fleet` plays mixed traffic and two bursts on one cluster, and kills, pauses and cuts off the leader during each.
No promise was broken and no start failed. The hardest part was not a fault but the preparation: three bursts of 1,000 at once fill the
disks, and on 22 cores that starved the controllers. The lead changed ten times in 100 s, one answer took 6.2 s and up to 494 machines
were silent at once. That is where the false clock jumps in [the scale journal](control-plane-scale.md) showed up. The probe did not
yet tell filling from faults in that run, but during the faults only the controller that was cut off logged silent machines.

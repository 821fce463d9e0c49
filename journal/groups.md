# Replicas of several machines

## The problem

A replica was one machine. A model that needs more could be run only by hand, as one start for each rank. A group that was half placed then held its GPUs in vain,
the other ranks ran on when one ended, and no deployment could count or roll such a thing.

## The records

Every part of the scheduler and the agent knows starts of one machine, so each member is one. The question was what stands for the replica.

| Option | Outcome |
|---|---|
| One record with a list of machines | Not built. Orders, pins, attempts, liveness and adoption would each have needed a second form |
| Rank 0's record | Planned first, and given up on paper. It must end when its own process does, to free its GPUs, but a client that sees `failed` asks again at once, and finds the survivors' machines still taken. If its machine is silent it cannot end at all. And another member's silence in its `reason` would have marked its own machine as silent |
| A record of its own, with no machine | Chosen. It is worked out from the members in the same commit, and repeats what clients see of them, so events and history need no second read. It costs one more write for each step |

`Groups` keeps nothing but a list of groups to look at. Each step is one commit for all members, so a new leader finds no half step.

- Members become `running` together. Most are ready as soon as they are launched, which would otherwise have shown that a broken release "works elsewhere", and set rank 0's machines aside.
- Servers miss a lost peer before the controllers do. So if a member is silent when its replica ends, that is given as the cause, and the release is not blamed.
- The first form sent SIGTERM to all members at once. vLLM finishes its requests after SIGTERM, and needs its other stages for that. Now only rank 0 is told, and the rule that one member's end stops the others does the rest.
- `{head_port}` is chosen at rank 0's pin and committed with `placed`, so no member waits for another's launch.
- A member's report names all the group's machines. After a restore the replica therefore waits for exactly those, and ends when one reports without its server.

## Replacing a group

`python -m bench.group_loss`, where one part takes 16 s. A machine is killed and stays away. Each row is one run.

| Rule | From the kill until it serves | Parts fetched |
|---|---|---|
| Give it up after 15 s of silence, wait for the survivors, and prefer their machines | 33.5, 33.7 and 34.0 s | 4.1 to 4.2 |
| Also fetch the silent member's part onto a spare at once, and count no demand for the replacement | 18.6 and 19.0 s | 1.00 |
| The same, with the machine declared dead at once | 16.8 and 17.0 s | 1.00 |

The first row had 6 replicas and the others 2. The two changes were measured together: only the early fetch bears on the time, and the further parts began at the replacement's request.
A group is not given up if nothing could replace it, since only the machine's return can then bring it back.

## Booking many

On 10,000 machines, 277 groups of 18 took 1.5 s to book, against 0.54 s for as many lone starts. Working out each rank's holders once for all racks made that 1.16 s, on busy cores.
A standby takes over after 0.8 s, so one request is limited to 2,500 members, and a deployment's pass to 1,000.

## Not understood

Two cold replicas of 16 took 1.21 to 1.31 floors, and six took 1.68 to 2.22, on four cores of a host whose load was 50 to 140. With six, those cores were 80% busy, and no byte moved for 3 s.
With two, about a second went at the beginning, and 1.5 s while the last machines stood at over 99%. Uncapped disks did not change that. A lone part takes 1.05.
On a quiet host of 32 cores, six took 1.22, 1.22 and 1.23, with 19.2 s of fetching. So those 3 s are not for want of cores.

## Checks that were wrong when first written

- The simulation asked each member for progress or a reason, but one that is pinned has neither while its peers fetch. It now judges what clients are shown of the replica.
- The fault suite looked for restores under the wrong name in its record, and did not know that a restore drops queued starts. It excuses only the starts that a restore's window touches.
- It also reported a member of an earlier group that called a reused `{head_port}`. That never happened, but nothing prevents it while that member's machine is cut off, so its rank 0 now ignores strangers.
- vLLM for CPUs fails in a later pipeline stage under `--enforce-eager`, which skips the warm-up that makes that stage's buffers. The test compiles instead.

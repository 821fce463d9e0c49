# Standbys are placed as replicas are

**Problem.** Standbys had their own placement and their own order of activation. Those lacked the spreading, the suspect GPUs and the
bound on a step that replicas have, so a deployment that grew through standbys ended up on one machine.

A standby now goes through the replica's placer, with two differences. Machines on which it would be in somebody's way are closed to it,
and the spreading counts replicas and standbys together. Sparing idle machines is a preference below the spreading, where it had been above.
The order of activation asks the same spreading rule, so the copy in `crowding.py` has gone.

A standby can still be in the wrong place, if the fleet was full when it began or the replicas have changed since.

| Option | Result |
|---|---|
| Do not activate one that would crowd a machine | Not built. A count that goes between 1 and 2 would often wait for a cold start beside a ready standby, and so would a loss |
| Activate it, and move the replica later | Not built. It would drain a serving replica that nobody has asked to stop |
| Activate it, but move standbys off overfull machines and racks beforehand (chosen) | A standby has no requests, so that costs only a launch. One moves at a time, and only while the others are ready |

## Costs

- In a busy fleet a standby breaks up an idle machine where a replica would. [standby-shares.md](standby-shares.md) measured what sparing those
  had gained, and this has not been measured again.
- While a standby moves, the deployment has one fewer that is ready.
- A count that rises by more than 500 members is served over several commits.
- At 0 replicas, the failures of standbys can halt a release. It is tried again once there is a replica.

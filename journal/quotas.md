# A quota is asked only when something grows

## The problem

A quota that is checked at each placement stops a team at its quota from rolling, draining or replacing a silent replica, since each of those begins by
adding a replica. That follows from the default `max_unavailable` of 0. If the old replica goes first, another deployment of the team can take the freed quota.

## Options

Only the last was built. The others were given up on paper.

| Option | Why not |
|---|---|
| A rule among the planner's filters | Every place where a roll makes room reasons about one machine's GPUs, and would have to learn of a second kind of room |
| Exempt a replica that replaces another | A crashed replica has gone before its replacement is asked for, and a new leader does not know of it |
| Charge a deployment its whole count when it is set | A mistyped label would hold the team's quota with no replica, and an autoscaler that asks for too many would get none |
| **Record how many replicas each deployment was granted, and run its pass with the count that the quota lets in** | The roll's state machine is unchanged. The price is that a team exceeds its quota by its surges |

A stopping start counts until it has ended, as it does on a full fleet. Otherwise deleting deployments with a long `drain_s` would hold GPUs for free.

## What the simulation found

`python -m tests.simulation --quotas` failed on three of the first 200 seeds. All three concerned releases of different widths.

- A deployment with no replicas was priced by its wide good release, which no longer fitted, so its narrow new one never started. It now gives that fallback up.
- Such a deployment was not looked at again when quota came free. Capped deployments now get a pass whenever their team's use falls.
- Ending `preemptible` together with a narrow release made wide running replicas count without a check. They are now priced as they are.

It has since passed 1,000 seeds.

## What a restore showed

A real cluster was restored after a team had moved three GPUs of its four from a deployment to plain starts. It ended with seven, since the backup's grant was believed.
A restore now drops the grants, and the first pass waits for every server that is still to be adopted. A restored deployment was also granted all its live replicas at each pass,
so that each surge of a drain raised its grant. It is now granted only those that it did not start itself.

## Cost

A request for one replica took the scheduler these µs of CPU, in three alternating runs of 3,000 requests on 500 scripted machines. The host was busy, and the differences are within its noise.

| No team | One team | With 1,000 deployments, half of them held back by another team's quota |
|---|---|---|
| 95, 140, 114 | 123, 107, 106 | 109, 107, 105 |

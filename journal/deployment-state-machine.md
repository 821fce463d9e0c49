# The deployment controller as one state machine

## The problem
Release 0.3.0 had one function for each symptom and no stated invariants. On running clusters it did all of these:

- A roll to a mistyped runtime replaced no lost replica, so the service decayed to zero with GPUs free.
- On tight disks a roll stopped replicas on several machines, emptied none, and stuck at 16 of 20.
- A roll stopped every old replica whose agent had been silent for 15 s, although the servers were well.
- A change of the count undid an acknowledged release 23 times of 80, because the command read, merged and wrote the whole record.
- A release was "good" after 3 s, so one that crashed every 40 s never halted. A roll could go back to a purged release.
- Drains and pauses were stored as Unix times, so a clock that was set back by five hours froze them for five hours.

## The decision
`policy/scheduler/deployments/rollout.py` states eight invariants, and makes one pass in a fixed order: take a census, stop what is not needed, start
what is missing, make room, explain. `tests/support/simulation/rollouts.py` judges the invariants from commits alone, under silent machines, unhealthy
servers, clock steps, new leaders, competing starts, and retired and purged versions.

The simulation found four faults in the first draft, which the hand-written tests had passed:

| Fault | Mend |
|---|---|
| A silent old replica was stopped because the count was met, and a serving one was stopped for room in the same pass | Silent ones wait until the new release alone meets the count |
| A replica was stopped for room while silent ones filled `max_surge`, so nothing could start | Room includes the surge limit |
| A surplus that was trimmed after a machine's return lost its drain to an unrelated shortage | Only a count that has risen shortens a drain |
| A new leader that had no reports yet trimmed blindly | It waits for the reports that are due, and otherwise goes by the committed state and reason |

## Choices
**A release that can never be placed: refuse or halt.** Refusing gives the quickest answer, but a fleet that scales from no machines, or whose runtimes
file is still being distributed, sets valid deployments that cannot be placed yet. So it is accepted, shows as halted at once, and resumes by itself.

**A count that comes back during a drain.** Taking the draining replica back would cost no load time. But `docs/promises.md` says that no read shows an
earlier state, the client's tracker drops such events, and agents of 0.3.0 end a drain by their own clock. So the drain is shortened instead, and only
if it has over 5 s left and nothing else has room. The new replica still has to load.

**Durations.** A stored deadline needs two clocks to agree. Each scheduler instead times a drain or a pause from when it first saw it, on a clock that
runs while the catalog commits. A standby sees the same records, so a failover changes nothing about a drain. When the clocks jump, a controller
rebuilds its scheduler and hands the drains on. A restarted controller counts again, which can only lengthen a drain. The first version also forgot the
rounds of failures with each new leader, which delayed the halt of a crash loop, so they are now in the record. A new leader begins a pause again, for at most 10 s.

**Trouble: committed or derived.** A silent machine or a failing probe is known from reports, so reads derive it and are never late. The leader also
commits it as the start's reason, at most 250 a step, because a router that follows the event stream sees only commits.

**Crash loops.** Counting every early crash would roll back a good release when one event ends all its servers. So crashes halt a release only once a
replacement has crashed too. The release before is kept until half the replicas have run for ten minutes. A server that crashes less often is replaced.

**An edited runtime begins no roll.** The old definition is gone, so a slip in the file would roll every deployment to something with no way back.

## Partial updates during an upgrade
A leader of 0.3.0 can only replace a deployment whole. So until every controller was new, `scale` read the deployment, merged its change and sent it all back.
A test with one thread scaling and one releasing lost its second release that way.

| Option | Why not, or why |
|---|---|
| Refuse partial updates until the upgrade is over | Right, but an autoscaler would be stopped for as long as an operator pauses |
| Derive the request's key from the state that was read, so that the old leader refuses the second writer | It orders only writers that do the same, and a plain `PUT` does not |
| Let a new controller always take the lead | One that is slow would lose and retake it without end, and a trial controller would lead at once |
| **A new controller takes the lead when it holds a command that the leader is too old for** | Chosen. The fence already makes any takeover safe, and the record that results is one that 0.3.0 reads |

With no new controller at all, `scale` is refused. The command line of 0.3.0 still sends the whole state, which no controller can tell from a deliberate `PUT`.

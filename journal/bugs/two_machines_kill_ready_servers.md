# Machines that ended ready servers got a good release rolled back for good

**Found by** a model that tested the fixes to deployments. Another suspected that a short trial held up a higher count.

**How it showed.** On a real cluster, two machines ended every server 6 s after it was ready. The deployment halted on the old release, whose servers ended there too.
And a count that was raised during a trial got no replica for 20 s, the length of the good release's load.

**Cause.** Nothing was started during a trial. So none was held where it would have been long or needed several machines, and the release took the blame.

**What no rule can do.** Up to the third failure, the catalog sees the same history whether two machines or the release end the servers. To keep a bad release's outage
as short as before, the good release must be started at that moment in both cases. So a good release cannot be spared the rollback. But the rollback can be taken back.

**Fix.** The good release makes up the count during any trial. If the servers had been ready, it also replaces the new release's other replicas, as in a drain.
It is tried on each machine where they ended, the quickest first. If it outlasts them on one, the halt is final. If it ends on all, the roll goes on, and tries those machines last.
With one machine under suspicion no halt shows meanwhile. With several, `halted` shows as early as before, with the cause `on_trial`.

**Measured.** 852 runs of the scheduler with scripted agents, before and after: 1 to 8 replicas, three limits, servers that last 1, 8 or 50 s and load for 2 or 20 s.

| Case | Runs | Before | After |
|---|---|---|---|
| Good release, 1 to 3 broken machines | 504 | 97 halted for good | None did |
| Bad release | 192 | 13,454 replica-seconds short of the count | 13,015, and no run was over one worse |
| Bad release and a broken machine | 156 | 17,571 | 17,031; 38 runs were worse, by at most 38, and 58 better |

On the real cluster, the first case now ends with the new release on two sound machines, and the higher count is under way at once.

**Tried and corrected.** Timing servers only within a leader's term made a trial too short after a failover, and endless with frequent ones, so trials also read the start's time stamp.
Showing `halted` only at the verdict failed the script `small_deployment_never_rolls_back`, since the old release served with no word of a rollback.

On 2 of 2,000 seeds of `--small-rolls`, the verdict then took over 100 s, because each trial took the longest life that had been seen. Each machine now has its own time, and the shortest goes first.

**Still open.** With several broken machines the old release serves, and `halted` shows, until the trial ends; an expected failure shows that. The halt is still final if the good release had
itself replaced another less than ten minutes before, since it may be bad too, or if the deployment had halted already. The trial of a halted deployment still holds a higher count up.

**Test.** `tests/policy/scheduler/test_taking_the_blame.py`, and `test_two_machines_that_kill_ready_servers_roll_no_release_back` in `test_blame_and_room.py`.

**Cost.** A halt becomes final one trial later, at most a load and ten minutes. A clock that is set forward during a trial can end it early, in a rollback.
A deployment's record has one more optional field, and a trial two; a leader of 0.5.0 drops them.

**Scripts.** None.

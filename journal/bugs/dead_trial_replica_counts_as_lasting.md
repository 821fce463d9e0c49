# A trial's replica that had ended unseen counted as having lasted

**Found by** a model that tested the fix of `two_machines_kill_ready_servers.md`, which caused it.

**How it showed.** After a controller's outage or a cut, a good release was rolled back for good.

**Cause.** The replica's age came from its time stamp, so time in which nobody heard of it counted.

**Fix.** The verdict also needs the last 3 s to have passed in this term, with the machine reporting.

**Test.** `test_time_in_which_nobody_heard_from_the_replica_is_no_proof` in `tests/policy/scheduler/test_taking_the_blame.py`.

**Cost.** A verdict can come 3 s later.

**Scripts.** `dead_trial_replica_counts_as_lasting`.

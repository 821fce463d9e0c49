# A trial's replica counted as one that serves

**Found by** a model that tested the fix of `three_broken_machines_roll_back.md`, which caused it.

**How it showed.** The replica was stopped as surplus each time that it ran, so a bad release was never rolled back. Or the only healthy replica was stopped in its place, and it then died.

**Cause.** A trial now lasts beyond readiness, and the census took its replica for any other old one.

**Fix.** It is not among the serving replicas until the trial has ended.

**Test.** `test_the_replica_of_a_trial_is_not_relied_on` in `tests/unit/policy/scheduler/test_room_of_rolls.py`.

**Cost.** None.

**Scripts.** `trial_replica_is_stopped_for_ever`, `trial_costs_the_only_healthy_replica`.

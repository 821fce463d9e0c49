# Stopping a roll's new replicas brought the old release back, beyond `max_surge`

**Found by** a model that tested the fixes to deployments.

**How it showed.** Two new replicas were stopped by hand while the last old one drained. Two of the old release started at once, so five were live where three were allowed.

**Cause.** Whether the new release had served was judged by its present replicas. Its draining ones were not counted once no old replica was left running.

**Fix.** The record says when the release has served. All draining replicas count while any is of another release, and against stand-ins.

**Test.** `test_stopping_the_new_replicas_of_a_roll_brings_no_old_release_back` in `tests/unit/policy/scheduler/test_small_deployments.py`.

**Cost.** A new optional field.

**Scripts.** `stand_in_passes_max_surge`

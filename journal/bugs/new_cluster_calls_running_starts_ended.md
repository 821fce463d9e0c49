# In a new cluster, running starts were said to have ended

**Found by** a model that tested the fixes to the restore.

**How it showed.** Until its machine enrolled again, a start gave 404, its key gave 410, a stop of its version was dropped, and a deployment started replacements.

**Cause.** The first fix for `new_cluster_locks_out_machines` deleted those records, to keep `dead_after_s` from ending them. It was never released.

**Fix.** The records stay. The scheduler does not count the silence of a machine that has no key, and begins to count when it enrols.

**Test.** `test_a_machine_that_must_enrol_again_keeps_its_replicas_however_long_that_takes` in `tests/unit/policy/scheduler/test_restored_deployments.py`, and `tests/system/catalog/test_restoring.py`.

**Cost.** None.

**Scripts.** `new_cluster_calls_running_starts_ended`

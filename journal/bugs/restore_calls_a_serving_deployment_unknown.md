# After a restore, a newer deployment's `endpoints` gave 404, and then half its replicas

**Found by** an independent test of restores, by a model.

**How it showed.** Its two machines reported 3 s and 6 s late, and `endpoints` gave 404, two replicas, and then four.

**Cause.** Only the records in the backup were marked as unknown.

**Fix.** The catalog as a whole has that mark too, for the names that it lacks, and a deployment that is found begins with it.

**Test.** `test_no_deployment_is_called_unknown_until_the_machines_have_reported` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** If a machine is silent at a restore, an unknown name gets 503 for 15 s.

**Scripts.** `restore_calls_a_serving_deployment_unknown`.

# A stop after `scale --delete` cut the drain short

**Found by** a model that checked its record of clients' requests.

**How it showed.** Replicas that were draining for 30 s got SIGTERM at once.

**Cause.** The drain's length was looked up in the deployment's record, which was gone.

**Fix.** A replica whose deployment is gone keeps the length in its own record.

**Test.** `test_a_stop_does_not_cut_the_drain_of_a_deleted_deployments_replica` in `tests/unit/policy/scheduler/test_small_deployments.py`.

**Cost.** None.

**Scripts.** `stop_after_delete_cuts_drain`

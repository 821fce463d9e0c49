# A deployment that was deleted after a restore came back

**Found by** a model that tested the fixes to the restore.

**How it showed.** A machine with later replicas was away during the deletion. When it returned, the deployment existed again and started servers.

**Cause.** The fix for `endpoints_404_after_restore` made up any deployment whose name was unknown. It was never released.

**Fix.** The catalog keeps the names of this generation's latest 1,000 deletions, and a replica of one is stopped when it is found. A second restore no longer adds to the count of a deployment that was made up.

**Test.** `test_a_replica_that_is_found_after_its_deployment_was_deleted_is_stopped` in `tests/unit/policy/scheduler/test_restored_deployments.py`.

**Cost.** One new record, which 0.5.0 ignores.

**Scripts.** `deleted_deployment_returns_after_restore`

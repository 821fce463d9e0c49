# A restore cut a deleted deployment's drain to 5 s

**Found by** an independent test of restores, by a model.

**How it showed.** A deployment with a drain of 120 s was made and deleted after the backup. Its servers ended 5 s after they were adopted.

**Cause.** A tombstone that comes from the lasting facts has the default period.

**Fix.** The period in the server's own wish comes first.

**Test.** `test_a_deleted_deployment_that_the_backup_lacks_keeps_its_drain_period` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** None.

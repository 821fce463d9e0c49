# A restore unloaded an adapter that had been given to all replicas

**Found by** an independent test of restores, by a model.

**How it showed.** The backup had it on one replica. Within 15 s of the restore, two of three had unloaded it.

**Cause.** The backup's count stood.

**Fix.** The count is copied from the newest [wish](../deployments-identity-and-wishes.md). With no wish, it rises to the number of servers that have it.

**Test.** `test_one_that_was_widened_since_the_backup_is_not_narrowed` in `tests/simulation/scheduler/test_restored_attachments.py`.

**Cost.** See [the design](../deployments-identity-and-wishes.md#costs).

**Scripts.** `restore_narrows_attachments`.

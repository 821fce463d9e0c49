# A restore into a new cluster retired what an earlier cluster had retired

**Found by** a model that tested the fixes to the restore.

**How it showed.** A trial cluster had retired a version on the same origin. Production served that version, and after its restore into a new cluster the version was retired for good.

**Cause.** [A fix for backups that name no cluster](new_cluster_from_an_old_backup_forgets_retirements.md) applied every list at the origin after any takeover. It was never released.

**Fix.** Other clusters' lists are applied only if the backup names no cluster, and only at that restore.

**Test.** `test_a_new_cluster_does_not_retire_what_an_earlier_one_on_that_origin_retired` in `tests/system/catalog/test_restoring.py`.

**Cost.** None.

**Scripts.** `restore_retires_what_another_cluster_retired`

# After a restore, an autoscaler's count revived a deleted deployment

**Found by** an independent test of restores, by a model.

**How it showed.** The deployment was deleted after the backup. After the restore, a count started three servers.

**Cause.** [Any write confirmed the backup](autoscaler_revives_an_old_release.md).

**Fix.** Only a write that names a version starts it again, and it then gets a new id. A deletion that the controllers learn of late, as from an origin that was away, is applied then and stops what the backup had started.

**Test.** `test_a_count_does_not_bring_a_deleted_deployment_back` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** Its record stays listed, with a reason, until it is deleted again.

**Scripts.** `autoscaler_revives_a_deleted_deployment`.

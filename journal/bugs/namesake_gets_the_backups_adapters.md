# After a restore, a deployment's replicas got the adapters of a deleted namesake

**Found by** reading the code, by a model.

**How it showed.** A deployment was deleted and made again after the backup. Replicas that started before its machines reported got the old one's attachments, and all drained when the report came.

**Cause.** The lasting fact of a name held only its latest release, so the deletion in between was lost.

**Fix.** The fact has the deployment's id, and a later id is a tombstone for the backup's. Replicas of a release that a write has confirmed are kept when a namesake is heard of.

**Test.** `test_a_namesake_gets_none_of_the_deleted_deployments` in `tests/simulation/scheduler/test_restored_attachments.py`, and `test_replicas_that_a_write_has_asked_for_outlast_the_news_of_a_namesake` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** None.

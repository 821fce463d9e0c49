# After the upgrade, a restore set an adapter back

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** An adapter was changed under 0.7.0 after a backup. After the upgrade and the restore, the replica served the backup's adapter.

**Cause.** Attachments of 0.7.0 have no revision, and the backup's won the tie.

**Fix.** The serial breaks the tie, and the count follows the servers that have it.

**Test.** `test_one_that_the_last_release_changed_since_the_backup_is_not_set_back` in `tests/simulation/scheduler/test_restored_attachments.py`.

**Cost.** None.

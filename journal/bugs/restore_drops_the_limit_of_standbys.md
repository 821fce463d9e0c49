# A restore set `standby` to 0 beside an agent of 0.8.0

**Found by** a model that upgraded all of a cluster but one agent, and then restored a backup of that very state.

**How it showed.** The deployment had `standby` 2 in the backup, and 0 after the restore.

**Cause.** Agents give a deployment's settings back after a restore, and those replace the backup's. An agent of 0.8.0 drops the field, so its word read as 0.

**Fix.** The limit stays as it is if the word comes from such an agent, or is of the backup's own revision. A change of the limit since the backup can still be lost if such an agent speaks first.

**Tests.** `test_the_limit_of_standbys_outlasts_a_wish_from_which_the_last_release_has_dropped_it` in `tests/simulation/scheduler/test_restored_wishes.py`. Both cases fail without the fix.

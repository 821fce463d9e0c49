# The backup's fields won over those of a machine that reported late

**Found by** reading the code, by a model.

**How it showed.** An operator set a version before any of the deployment's machines had reported. It then ran for good with the backup's params, or a canary's version had every replica.

**Cause.** A late wish was merged into a confirmed deployment only if the write had named the wish's own release.

**Fix.** The named fields are always applied on top of the wish. The roll since the restore is kept unless the wish or the writes have a canary or a halt that needs the wish's good release.

**Test.** `test_a_late_machines_fields_win_over_the_backups_under_a_version_that_was_set_since` and the test after it, in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** Such a report can begin a roll.

# A restore loaded a retired adapter

**Found by.** An independent test of restores, by a model.

**How it showed.** An adapter was detached and retired after the backup. After the restore, servers and groups loaded it again.

**Cause.** Only a new binding was checked for retirement. The backup's bindings were orders to load.

**Fix.** A restore drops the bindings of retired versions, and all of them while the origin is awaited. Those that servers still have are adopted from their reports.

**Test.** `test_one_that_was_retired_since_the_backup_is_not_loaded` in `tests/simulation/scheduler/test_restored_attachments.py`.

**Cost.** None.

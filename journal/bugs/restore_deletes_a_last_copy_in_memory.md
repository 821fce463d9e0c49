# A restore deleted the kept last copy of a version in memory

**Found by** an independent test of copies and custody, by a model.

**How it showed.** After a restore to a backup from before the version, the machine deleted the copy and what it had written of it.

**Cause.** Only the lease protected them, and the restore ended it.

**Fix.** A copy in memory whose going would leave nothing behind needs the same confirmation as one on a disk.

**Test.** `test_a_restore_that_ends_a_lost_releases_lease_does_not_cost_its_copy` in `tests/unit/policy/test_in_memory.py`.

**Cost.** Such a copy holds its memory while the origin is away, so the next release may go to the disk.

**Scripts.** `restore_deletes_a_last_copy_in_memory`

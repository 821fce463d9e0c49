# A restored deployment did not wait for machines that had enrolled since the backup

**Found by** a model that tested deployments.

**How it showed.** Two machines joined after the backup, and a roll landed on them. One of them reported a second late after the restore. A replica of the backup's release was started above the count, listed, and never stopped.
If the backup's only machine had been forgotten, `endpoints` was briefly empty with no fault at all.

**Cause.** The [wait for reports](restore_starts_the_backups_release.md) went through the machines' records, and a later machine has none until it registers. Its enrolment is repeated too, but after the leader's first pass.

**Fix.** Before the catalog opens, the founder writes an enrolment with no key for each such name in the lasting facts. The key follows as before, after the revocations.
The leader also waits, within the same 15 s, for every enrolment that has no machine's record and was not forgotten.

**Not covered, from reading.** A machine that is dead in the backup and has come back is not awaited. A name that was forgotten and then enrolled again is awaited only once its new key has been repeated.

**Test.** `test_a_machine_that_enrolled_since_the_backup_is_awaited_unless_forgotten` in `tests/unit/policy/scheduler/test_restored_deployments.py`,
and `test_a_restored_catalog_opens_with_the_names_of_machines_that_enrolled_since` in `tests/contract/catalog/test_operations.py`.

**Cost.** A machine that enrolled, and is gone but was never forgotten, makes each restore wait the whole 15 s.

**Scripts.** `restore_does_not_await_newer_machines`, also with `--forget`.

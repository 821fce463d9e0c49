# Starts that were stopped since the backup were blamed on their machines

**Found by.** An independent test of the record of requests, by a model.

**How it showed.** After a restore such a start was `failed` with `machine_restarted` and no cause.

**Cause.** Only the message told it from a real loss. The agent no longer knows how the start ended.

**Fix.** It has the cause `ended_before_restore`, as has a group's member that is not found. The code stays, since programs know it.

**Test.** `test_a_start_that_was_stopped_since_the_backup_is_not_blamed_on_its_machine` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** None.

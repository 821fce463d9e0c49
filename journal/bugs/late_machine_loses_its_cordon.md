# A machine that the backup lacked lost its cordon if it reported late

**Found by** the model that made restores keep late cordons, as the case that it had left open.

**How it showed.** A machine joined after the backup and was cordoned. The catalog was restored while the origin was away, and the machine reported only after that was back. It then took starts.

**Cause.** The origin's cordons were repeated only for machines with a record. A restore that can read the origin notes the others in their enrolments.

**Fix.** The repeated command does that too.

**Test.** `so_does_that_of_a_machine_that_the_backup_lacks_and_that_reports_late` in `tests/support/simulation/restore_stories.py`.

# After a restore, a machine that had enrolled since the backup could not be revoked

**Found by** a model that tested the operator's tools.

**How it showed.** While it was off, `forget` did not know its name, and its key let it in when it came back.

**Cause.** The lasting facts held revocations but not enrolments.

**Fix.** They hold enrolments too, which are repeated after a restore if the name is free. Each has its generation, so that a new cluster does not take over a lost one's keys.

**Test.** `test_a_machine_that_enrolled_since_the_backup_can_be_revoked_while_it_is_off` in `tests/system/catalog/test_operator_slips.py`.

**Cost.** `lasting.json` and its copy at the origin have an entry for each machine, and are written after enrolments, at most five times a second.

**Scripts.** `machine_enrolled_since_backup_cannot_be_revoked`

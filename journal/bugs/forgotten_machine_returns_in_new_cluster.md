# A machine that a new cluster had forgotten came back at the next restore

**Found by** a model that tested the catalog.

**How it showed.** After a takeover, two machines of the backup were forgotten. When that backup was restored again, both were `silent`, and their ended starts were `running` with no process.

**Cause.** A revocation names a key. `forget` revoked only the new key, or none, and a restore looks for the backup's key.

**Fix.** A takeover keeps the backup's key in the enrolment as `released_key`, and `forget` revokes that too.

**Test.** `test_machines_that_a_new_cluster_forgot_stay_forgotten_when_the_lost_ones_backup_is_restored` in `tests/system/catalog/test_restoring.py`.

**Cost.** An enrolment has one more field, which older controllers drop. A takeover by an earlier release did not keep the key, so there a forgotten machine returns once more.

**Scripts.** `forgotten_machine_returns_in_new_cluster`

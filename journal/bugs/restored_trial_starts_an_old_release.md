# A restored trial started a release from two rolls ago, which got traffic

**Found by** a model that tested the clients.

**How it showed.** A backup was taken during a trial, and the deployment then rolled to a third release. After the restore, the trial started the first release above the count, and nothing stopped it.

**Cause.** The trial was restored with the rest of the record, and it starts its replica whatever else runs.

**Fix.** A restore ends every trial. A halt that was shown stays, as it would in a backup from after the verdict. Otherwise the next failure begins a new trial.

**Test.** `test_a_restore_ends_a_trial_and_keeps_the_halt_that_it_showed` in `tests/contract/catalog/test_operations.py`.

**Cost.** A release that was cleared after the backup shows as halted again. Its replicas run on until the deployment is set, and it takes another release in between to roll to it again.

**Scripts.** `restored_trial_starts_an_old_release`.

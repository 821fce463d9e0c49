# After a restore, `forget` trusted the backup's list of a machine's copies

**Found by** a model that tested the fix for a store that cannot be listed. It is fixed for machines that the backup has.

**How it showed.** A machine got the only copy of a version after the backup, and the origin lost the file. Its agent was down at the restore, and `forget` passed.

**Cause.** The restored inventory counted as the machine's word.

**Fix.** A restore marks every inventory as partial, with sequence 0, so any list that the agent sends replaces it. Until then the machine counts as one that has never listed its store.

**Still open.** Of a machine that enrolled after the backup only the name is known. `declare-dead` does not take such a name, so a refusal would leave no way to give up one that is gone. No code was tried for that.

**Test.** `test_a_restored_catalog_does_not_vouch_for_what_its_machines_hold` in `tests/catalog/test_operations.py`, and `test_a_list_from_before_a_restore_does_not_let_a_machine_go` in `tests/origin/test_departures.py`. The test after that is an expected failure.

**Cost.** A restore writes each inventory twice more. A machine that never returns needs `declare-dead` before `forget`. A leader of 0.5.0 clears the mark only when the machine's copies change.

**Scripts.** `forget_after_restore_trusts_the_backup`, which still exits 1 for its later machine.

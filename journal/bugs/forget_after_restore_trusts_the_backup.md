# After a restore, `forget` trusted the backup's list of a machine's copies

**Found by** a model that tested the fix for a store that cannot be listed.

**How it showed.** A machine got the only copy of a version after the backup, and the origin lost the file. Its agent was down at the restore, and `forget` passed.

**Cause.** The restored inventory counted as the machine's word. A machine that the backup had as dead, or lacked, was not checked at all.

**Fix.** A restore marks every inventory as partial, with sequence 0, so any list that the agent sends replaces it. Until then the machine counts as one that has never listed its store.

The enrolment of a machine with no live record is marked `unheard`, by the founder or when it is repeated from the lasting facts. `forget` is refused while such a machine is dead or unlisted.
`declare-dead` takes a name that is only enrolled, and any declaration of death clears the mark. A machine that enrolled and never registered has no mark without a restore, so plain `forget` takes it.

**Test.** `test_a_restored_catalog_does_not_vouch_for_what_its_machines_hold` in `tests/contract/catalog/test_operations.py`, and `test_a_list_from_before_a_restore_does_not_let_a_machine_go` in `tests/system/origin/test_departures.py`. The two tests after that cover the mark, as do `test_a_restore_marks_the_machines_that_may_have_been_at_work_unlisted` in the first file and the last two tests of `tests/unit/policy/scheduler/test_restored_deployments.py`.
Two tests on real clusters forgot such a machine at once: `test_a_machine_that_enrolled_since_the_backup_can_be_revoked_while_it_is_off` and `test_a_new_cluster_names_the_machines_that_enrolled_since_the_backup`. They now expect the refusal, and then declare it dead.

**Cost.** A restore writes each inventory twice more. A machine that never returns needs `declare-dead` before `forget`. A leader of 0.5.0 clears an inventory's mark only when the machine's copies change.
It ignores `unheard`, and its `declare-dead` does not clear that. So after a restore in the middle of an upgrade, an upgraded controller may refuse to forget a dead machine until an upgraded one leads.

**Scripts.** `forget_after_restore_trusts_the_backup`.

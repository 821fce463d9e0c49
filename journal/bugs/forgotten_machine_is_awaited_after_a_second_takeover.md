# A forgotten machine was awaited after a second takeover

**Found by** a model that tested the fixes to restores.

**How it showed.** A machine enrolled after the backup, enrolled again in a smaller new cluster, and was forgotten there. After another takeover `status` said that it must enrol again, and unknown deployments got 503.

**Cause.** Enrolling dropped the note of its lost key, so `forget` never revoked that. The vanished controllers' lists at the origin still had it.
After a longer chain of takeovers a machine has had several keys, and the restored backup knows at most one of them.

**Fix.** The lost key is kept as the `released_key`, which `forget` revokes. The lasting facts keep a lost key after its machine has enrolled again, as one of `replaced_keys`.
A takeover writes every key that they or the backup have for a name into its `older_keys`, and `forget` revokes those too.

**Tried and dropped.** Never counting a replaced key as lost, on paper. A controller that merges an old list before it has heard of the takeover could take each of two keys for replaced by the other, and the machine would not be awaited.

**Test.** `test_forgetting_a_machine_that_enrolled_again_revokes_its_lost_key_too` in `tests/unit/policy/scheduler/test_restored_deployments.py`, and `test_a_takeover_notes_every_key_that_a_machine_has_had` in `tests/contract/catalog/test_operations.py`.

**Cost.** The lasting facts and the catalog keep one more key for each machine and takeover, until it is forgotten.

**Scripts.** `forgotten_machine_is_awaited_after_a_second_takeover` and `forgotten_machine_is_awaited_after_a_third_takeover`.

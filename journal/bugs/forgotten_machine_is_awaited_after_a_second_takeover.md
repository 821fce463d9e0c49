# A forgotten machine was awaited after a second takeover

**Found by** a model that tested the fixes to restores.

**How it showed.** A machine enrolled after the backup, enrolled again in a smaller new cluster, and was forgotten there. After another takeover `status` said that it must enrol again, and unknown deployments got 503.

**Cause.** Enrolling dropped the note of its lost key, so `forget` never revoked that. The vanished controllers' lists at the origin still had it.

**Fix.** The lost key is kept as the `released_key`, which `forget` revokes.

**Still open.** A longer chain of takeovers still showed it in a random run, probably because only one such key is kept. The test's second case is an expected failure for that.

**Test.** `test_forgetting_a_machine_that_enrolled_again_revokes_its_lost_key_too` in `tests/policy/scheduler/test_restored_deployments.py`.

**Cost.** None.

**Scripts.** `forgotten_machine_is_awaited_after_a_second_takeover`.

# A lost revocation was not repeated once the name had its next key

**Found by** a model that checked whether repeating a revocation goes by the machine's name alone. It was shown on the scheduler, and not on a running cluster.

**How it showed.** A repeat does not hit the next key: it names its own, and `test_a_late_repeat_spares_the_key_that_has_the_name_since` fails if that is ignored. Only a leader of 0.5.0 ignores it. But the opposite was true. If the next key had the name by the time a controller learnt of the revocation, as when the origin was away during a restore, nothing was repeated, and peers did not refuse the old key.

**Cause.** The only way to revoke a key was to enrol it and forget its machine.

**Fix.** Enrolling the present key again can name an earlier one, which is added to the revoked.

**Test.** `test_a_lost_revocation_is_repeated_although_the_next_key_has_the_name` in `tests/unit/policy/scheduler/test_revocations.py`.

**Cost.** A new optional field of a command. To a leader of 0.5.0 the command changes nothing.

**Considered.** Putting the field on the command that forgets. A leader of 0.5.0 would then revoke the present key.

**Scripts.** None; the test shows it.

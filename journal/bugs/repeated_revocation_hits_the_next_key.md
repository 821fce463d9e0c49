# Repeating a lost revocation could revoke the machine's next key

**Found by** a model that followed the manual as the units' user, as a lead from reading.

**How it showed.** With the scheduler alone: a machine had been forgotten and enrolled again since the backup. One controller repeated both, and another's late repeat then declared the machine dead and revoked its new key.

**Cause.** Each controller checked the credential against its own mirror, and then sent commands that named only the machine.

**Fix.** Those commands name the credential too, and the leader ignores them if the machine has another.

**Test.** `tests/unit/policy/scheduler/test_revocations.py`.

**Cost.** Two commands have a new optional field, which a leader of 0.5.0 ignores.

**Scripts.** None; the test shows it.

# A deletion during a recovery was not remembered

**Found by** an independent test of restores, by a model.

**How it showed.** A deployment was deleted while a restore waited for the origin. The next restore started it again.

**Cause.** A deletion was told from a record that a restore drops only by whether the catalog was recovering.

**Fix.** It is known by the note that its commit carries.

**Test.** `test_a_deletion_becomes_a_lasting_fact_and_a_record_that_a_restore_drops_does_not` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** None.

**Scripts.** `deletion_during_recovery_is_not_remembered`.

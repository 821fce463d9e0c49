# `forget` gave up the last copy on a machine that had timed out

**Found by** an independent test of copies and custody, by a model.

**How it showed.** Once the only holder of a lost version was dead by its silence, `forget` succeeded with no warning.

**Cause.** The record did not say who had declared the death, and the check skipped every dead machine.

**Fix.** `Machine.dead_by_operator` records it, and only that gives copies up. `declare-dead` also sets it on a machine that is dead already. When a long-dead machine's inventory is dropped, its enrolment notes that its copies are unknown.

**Test.** `test_a_last_copy_counts_in_any_form_until_an_operator_gives_it_up` in `tests/system/origin/test_departures.py`.

**Cost.** Forgetting such a machine reads its versions elsewhere, or needs `declare-dead` first.

**Scripts.** `forget_skips_a_machine_that_timed_out`

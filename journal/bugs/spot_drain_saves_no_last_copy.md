# A spot machine's drain copied nothing while the origin was down

**Found by** an independent test of copies and custody, by a model.

**How it showed.** The only copy of 200 kB was not copied during 45 s of notice, and the version was lost.

**Cause.** A rescue began only once the origin had confirmed a loss.

**Fix.** Whatever only machines with a deadline hold is copied to one that stays, the smallest first and a few seconds' worth at a time.

**Test.** `test_what_only_machines_with_a_deadline_hold_is_copied_without_a_word_from_the_origin` in `tests/unit/policy/test_custody.py`.

**Cost.** Sole copies are copied even when the origin is well.

**Scripts.** `spot_drain_saves_no_last_copy`

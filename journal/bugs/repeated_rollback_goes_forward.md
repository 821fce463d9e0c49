# A repeated `rollback` returned to the bad release

**Found by** an independent test of lost answers, by a model.

**How it showed.** The first `rollback` landed, but its answer was lost. It was repeated while the bad replicas still served, and the deployment settled on them.

**Cause.** In the middle of a roll the previous release is the one that is being left, also when that roll is a rollback.

**Fix.** A `rollback` is refused while an earlier one is under way and has not halted. Accepting it with no effect was tried first, and broke the simulation's rule that an accepted rollback changes the release.

**Test.** `test_neither_a_repeat_nor_later_crashes_undo_a_rollback` in `tests/unit/policy/scheduler/test_release_that_served.py`.

**Cost.** To call a rollback off, set the version.

**Scripts.** `repeated_rollback_goes_forward`.

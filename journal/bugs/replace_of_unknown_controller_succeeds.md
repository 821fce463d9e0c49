# `catalog replace` with a mistyped name reported success

**Found by** a model that tested the fixes to the operator's tools.

**How it showed.** At the address of a controller that was down, the command exited 0 and changed nothing.

**Cause.** The fix that finishes an interrupted run took any folder at that address for the earlier run's. It was never released.

**Fix.** The new folder records whom it replaces, and only a run for the same name finishes it.

**Test.** `test_a_replacement_that_was_cut_short_is_finished_by_repeating_it` in `tests/system/catalog/test_operator_slips.py`.

**Cost.** None.

**Scripts.** `replace_of_unknown_controller_succeeds`

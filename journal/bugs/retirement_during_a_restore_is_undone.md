# A version that was retired while a restore was planned started again

**Found by** an independent test of the operator's tools, by a model. Script: `retirement_during_a_restore_is_undone`.

**How it showed.** With an origin that hung, `retire` was acknowledged in the old generation. Starts were accepted as the new one opened.

**Cause.** The founder used the facts from when the planning began, although the old catalog went on taking writes.

**Fix.** The founder adds the controller's list as it is once the old catalog has stopped. Besides, a retirement is no longer acknowledged while the origin hangs, so the script now ends at its own check for two replies of 200.

**Test.** `test_a_restore_opens_with_what_was_revoked_while_it_was_planned` in `tests/contract/catalog/test_operations.py`.

**Cost.** None.

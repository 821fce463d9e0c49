# A guest's restore let a forgotten machine in again

**Found by** an independent test of the operator's tools, by a model. Script: `guest_restore_readmits_a_forgotten_machine`.

**How it showed.** A guest put its controller's folder back from a copy and restored a backup. A machine that it had forgotten since became `ready` and ran a start.

**Cause.** A guest kept its lasting facts only in its controllers' folders.

**Fix.** A trusted site keeps them at the origin for it, apart from the lists that other clusters believe. The guest's recovery reads them back through any trusted site.

**Test.** `a_guests_restore_repeats_what_it_has_forgotten` in `tests/simulation/test_fleet_stories.py`.

**Cost.** A guest's `forget` answers 503 while it reaches no trusted site that reaches the origin.

# A guest's new controllers revived a deleted deployment at a restore

**Found by** an independent test of the operator's tools, by a model. Script: `replaced_controller_forgets_deletions`.

**How it showed.** A guest replaced its controller and restored an older backup. A deleted deployment started two replicas.

**Cause.** A guest kept its lasting facts only in its controllers' folders, and a new controller had none.

**Fix.** [A trusted site keeps them](guest_restore_readmits_a_forgotten_machine.md), and each of a guest's controllers reads them back when it starts and after a restore.

**Test.** `a_guests_restore_repeats_what_it_has_forgotten` in `tests/simulation/test_fleet_stories.py`. It shows that the list comes back, by a forgotten machine.

**Cost.** None beyond that. A trusted site whose controllers are all new still needs its origin for this.

# A lone controller opened a catalog from before a restore

**Found by** an independent test of losses, by a model, as a lead.

**How it showed.** It was put back from a snapshot, and answered in the old generation although the origin named a later one. No lasting fact was applied, and no lost version was saved again.

**Cause.** A later generation at the origin counted only while some controller was absent.

**Fix.** Every controller looks at the origin once when it starts. If all are present and behind it, the catalog stays closed until an operator restores or accepts the loss. A generation that an operator has just begun counts as the latest, in case a slow clock gave it a lower number.

**Test.** `test_a_controller_does_not_open_on_a_folder_from_before_a_restore` in `tests/system/catalog/test_outdated_catalogs.py`.

**Cost.** One listing at each start. Several controllers do not wait for it, so they may answer for a moment first.

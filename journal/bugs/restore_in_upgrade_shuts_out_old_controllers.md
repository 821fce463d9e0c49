# A restore during an upgrade shut out the older controllers

**Found by** a model that tested the operator's tools.

**How it showed.** A restore that reached the one upgraded controller gave the catalog a format that the other two could not open.

**Cause.** The founder wrote its own format whenever it started from nothing.

**Fix.** It writes the lowest level among the controllers that it hears. A backup of a format above that is refused before any replica stops.

**Test.** `test_a_restore_in_an_upgrade_keeps_the_format_that_all_can_read` in `tests/system/catalog/test_operator_slips.py`.

**Cost.** None.

**Scripts.** `restore_in_upgrade_shuts_out_old_controllers`

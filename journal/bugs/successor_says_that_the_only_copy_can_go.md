# A sole controller's successor gave the sign to erase it before it had the catalog

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `catalog replace` said to shut c0 down once `catalog status` no longer listed it. Before c0 had reached its successor, that listed only the successor, and called its disk empty. Erasing c0 then lost the catalog.

**Cause.** The new folder named only the controllers that stay, so the successor knew nothing of c0 until c0 dialled it.

**Fix.** A sole controller's successor begins with a list in which the old one is leaving, so it lists and awaits that. The command now names `weightline status`, as the runbook does, which needs an open catalog.

**Test.** `test_a_successor_that_has_not_reached_a_sole_controller_waits_for_it` in `tests/system/install/test_missed_changes.py`.

# `drain --wait` and `forget` passed a machine that could not list its store

**Found by** a model that tested a machine's agent and store.

**How it showed.** One folder of a store could not be listed. The machine had the only copy of a version whose file the origin had lost. `drain --wait` returned at once, and `forget` succeeded.

**Cause.** An agent whose survey fails lists only its pinned versions, and the check took that inventory for all that the machine held. It took a machine with no inventory for an empty one too.

**Fix.** Such an inventory is marked `partial`, and the catalog keeps the mark. The check refuses a machine whose inventory is partial or missing, unless it is dead. A deleted Kubernetes Node is forgotten without this check, as before.

**Tried and dropped.** Having the leader carry the last whole inventory over, on paper. A restored or new cluster has none to carry.

**Test.** `test_a_machine_that_cannot_list_its_store_goes_only_once_it_can_or_is_dead` and `test_a_machine_that_has_never_listed_its_store_is_not_taken_for_empty` in `tests/system/origin/test_departures.py`, and `test_the_catalog_is_told_for_as_long_as_the_store_cannot_be_listed` in `tests/contract/agent/test_salvage.py`.

**Cost.** An inventory has one more field. A machine whose disk has failed for good, or that has not been back since a restore, must be declared dead with its agent stopped before it is forgotten. An agent of 0.5.0 sets no mark and a controller of 0.5.0 drops it, so the check needs both upgraded.

**Scripts.** `drain_passes_an_unlistable_store.py`.

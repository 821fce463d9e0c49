# Controllers that `accept-loss` left out went on acknowledging writes

**Found by.** An independent test of earlier leads, by a model.

**How it showed.** An operator named two controllers that were only cut off. They acknowledged a cordon and a roll, and both vanished when the cut healed.

**Cause.** The controller that was cut off from everything took silence for death, and the majority had no way to hear of its new generation.

**Fix.** Such a controller now refuses. One that does go on [says so at the origin](../which-catalog-is-current.md), where the others read it and close their catalog. The same holds for `restore --without`.

**Test.** `tests/system/catalog/test_outdated_catalogs.py`, and `test_a_controller_that_is_only_cut_off_is_not_made_to_go_on_alone` in `test_commands.py` beside it.

**Cost.** Going on without a majority takes 3 s longer. While a controller is absent, each of the others lists one folder at the origin every second.

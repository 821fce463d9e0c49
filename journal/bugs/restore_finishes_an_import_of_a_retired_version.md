# A restore finished the import of a retired version

**Found by** one seed of the simulation of promotions. Its cause had only been inferred, and only promotions had been mended.

**How it showed.** A site that had just joined saved a version as not retired, although the fleet had retired it.

**Cause.** An import leaves its note at the origin before it asks what is retired. A recovery takes that note for a save. An ordinary restore did so too, as the story shows.

**Fix.** A recovery that saves other clusters' versions reads the rulings in the other sites' lists, as an import does.

**Test.** `a_restore_finishes_no_import_of_a_retired_version` in `tests/support/simulation/store_stories.py`.

**Cost.** Such a recovery reads every cluster's list.

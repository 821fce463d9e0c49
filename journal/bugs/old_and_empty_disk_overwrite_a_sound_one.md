# An old disk and an empty one overwrote a sound catalog

**Found by.** An independent test of the fixes to the leader, by a model.

**How it showed.** A cluster had grown from one controller to three. After a power cut the first came up on a snapshot from before that, and the second with an empty disk. The third, whose disk was sound, then copied their catalog.

**Cause.** The first gave way only to a controller that had the catalog. From an empty one it learned the newer list of controllers and wrote it into its own copy, after which nothing showed that the copy was old.

**Fix.** A leader that learns of controllers which its copy never added begins anew and waits for all of them, as after any restart of a majority. A list now carries the generation that had it, so a later restore still wins. A lone controller also [asks the origin](../which-catalog-is-current.md) before it opens.

**Test.** `tests/contract/catalog/test_old_memberships.py` and `tests/system/catalog/test_outdated_catalogs.py`.

**Cost.** A lone controller opens up to 2 s later if the origin does not answer.

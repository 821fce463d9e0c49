# After a refill, a controller's old disk opened the catalog alone

**Found by** an independent test of restores, by a model.

**How it showed.** A cluster had grown from one controller to three, and its origin was refilled. After a power cut, a disk from before the growth opened alone, and accepted a start that was then lost.

**Cause.** The leader wrote its list of controllers once, and took it to be there for ever.

**Fix.** The leader looks for it in each store every 5 s. A controller reads it from the mirrors too, and waits for them if the origin has lost the cluster's records. The marks of a takeover and of a promotion had the same fault, and are written again. That a cluster was at work after a takeover, and that a site was removed, is kept among the lasting facts of those who saw it.

**Test.** `test_an_origin_that_loses_the_list_of_controllers_lets_no_old_folder_open` in `tests/system/catalog/test_outdated_catalogs.py`, and the last stories in `tests/support/simulation/neighbour_stories.py`.

# A site's only controller that is down during a promotion stays closed

**Found by** the independent record of clients' calls, by a model.

**How it showed.** The origin was gone, and a site's only controller restarted before it had heard that the mirror was promoted. It answered 503 until its configuration named the new origin. No purge in the fleet deleted a file meanwhile.

**Cause.** A sole controller asks the origin whether its cluster has grown before it opens. It looks for promotions only once it is open.

**Fix.** While it waits for the origin, it looks for the mark in the mirrors. The leader keeps its list of controllers in every store, since an old copy of a folder from before its cluster grew would otherwise find none in the new origin, and open an old catalog. A takeover and a drill likewise look in the backup's mirrors before they read the origin.

**Test.** `test_a_sole_controller_that_has_not_heard_of_a_promotion_finds_it` in `tests/system/install/test_mirrors.py`, and the last stories of `tests/support/simulation/promotion_stories.py`.

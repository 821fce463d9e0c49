# A fast site that came late stayed under slow ones

**Found by** the simulator, with uneven sites whose requests came over half a minute.

**How it showed.** Such sites took up to 4.3 floors.

**Cause.** The first plan gave the site the origin for what its feeders could not send. The next repair allows one reader of the origin, and counts slots and not rates, so it hung all four stripes under one slow site.
The site then never caught up with that feeder, which is what would have made the planner reorder them.

**Fix.** After each plan, a feed that cannot keep its site's pace moves to a better feeder, or to the origin while that has room.

**Test.** `test_uneven_sites_that_trickle_in_are_not_left_under_slower_ones` in `tests/simulation/fanout/test_site_trees.py`.

# A takeover was refused after the origin's lost disk had been mended

**Found by** an independent test of the operator's tools, by a model. Script: `mended_origin_refuses_a_takeover`.

**How it showed.** The backup was called that of a cluster of which the origin had never heard.

**Cause.** The cluster's list was [never written again](restored_origin_never_relearns_revocations.md).

**Fix.** The same as there.

**Test.** `an_origin_that_is_set_back_learns_the_revocations_again` in `tests/simulation/test_fleet_stories.py`.

**Cost.** None beyond that.

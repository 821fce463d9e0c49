# A cache that another site had saved was called unknown

**Found by** an independent test of sites, by a model.

**How it showed.** `PUT /v1/deployments/NAME/cache` got 404 for a version that the same site listed.

**Cause.** The call read the version before anything had imported it.

**Fix.** It imports the version first.

**Test.** `a_cache_that_another_site_saved_can_be_shared` in `tests/support/simulation/store_stories.py`.

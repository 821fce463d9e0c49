# After a rollback of the origin, an absent site started a retired version

**Found by** an independent test of the known issues, by a model.

**How it showed.** A retirement was acknowledged while a site reached only the origin. That was put back, and the site started the version.

**Cause.** Only an object at the origin told the site of the retirement.

**Fix.** The usage markers are gone. A request [stands until each site has consented](../standing-consents.md). So no retirement is acknowledged before that site has committed its consent.

**Test.** `a_retirement_counts_from_the_first_moment_after_a_set_back` in `tests/support/simulation/absence_stories.py`.

# After a rollback of seconds, a purge deleted what an absent site served

**Found by** an independent test of the known issues, by a model.

**How it showed.** A site that reached only the origin deployed a version, and the origin was put back by a few seconds. An unforced retirement and purge then succeeded.

**Cause.** The site's usage marker was lost, and nothing in a store can show that.

**Fix.** The usage markers are gone. A request [stands until each site has consented](../standing-consents.md).

**Test.** `a_set_back_of_seconds_hides_no_use` in `tests/support/simulation/absence_stories.py`.

# After a refused join, any absent site blocked every retirement for good

**Found by** an independent test of sites, by a model.

**How it showed.** A retirement was refused because a site had joined, although that join had been refused.

**Cause.** Its claim of a name stayed at the origin, and was taken for a site that the absent one had let in.

**Fix.** Each site's consent names the sites that it knows, so nothing reads those claims. The script demands that the call succeed while the site is still away, which [would not be safe](../standing-consents.md). It now succeeds by itself once that site has been heard.

**Test.** `a_site_that_an_absent_one_has_let_in_is_asked` in `tests/support/simulation/absence_stories.py`.

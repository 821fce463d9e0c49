# A site far from the stores could never purge while another was away

**Found by** an independent test of sites, by a model.

**How it showed.** At 400 ms from the stores, each purge was refused after 4 s, and blamed a store.

**Cause.** Passing over a site took a dozen round trips within one limit.

**Fix.** No store is asked for an absent site's word. The script demands that the call succeed while the site is still away, which [would not be safe](../standing-consents.md). It now succeeds by itself once that site has been heard.

**Test.** `a_purge_stands_until_the_last_site_has_been_heard` in `tests/support/simulation/absence_stories.py`.

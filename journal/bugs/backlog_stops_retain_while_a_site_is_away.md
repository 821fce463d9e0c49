# With hundreds of older tags, a rule purged nothing while a site was away

**Found by** an independent test of sites, by a model.

**How it showed.** A rule over 300 tags, 200 ms from the stores, purged nothing and blamed a store.

**Cause.** Each look read a marker for every tag within 3 s, and kept nothing when it ran out of time.

**Fix.** No look reads a store for an absent site, and each consent is kept. The script demands that the call succeed while the site is still away, which [would not be safe](../standing-consents.md). It now succeeds by itself once that site has been heard.

**Test.** `a_rule_takes_a_backlog_although_some_site_is_always_away` in `tests/support/simulation/absence_stories.py`.

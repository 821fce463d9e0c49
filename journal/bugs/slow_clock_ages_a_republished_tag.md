# A slow clock made a rule purge the newest tag

**Found by** a model that followed up the test of the operator's tools, in the simulation of sites.

**How it showed.** A cluster whose clock was behind published its neighbour's newest tag too, and then joined it. `retain --last 1` purged that tag and kept an older one.

**Cause.** The fix for `rule_purges_the_tag_just_published` let the second publisher's time stand for the tag's age, even if that was the earlier.

**Fix.** A tag is never older than its claim.

**Test.** `a_slow_clock_does_not_age_a_tag_that_is_published_again` in `tests/support/simulation/purge_stories.py`.

**Cost.** None that is known.

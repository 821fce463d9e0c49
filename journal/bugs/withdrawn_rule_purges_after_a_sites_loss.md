# A withdrawn rule went on purging after the site that had taken the withdrawal was removed

**Found by** an independent test of an operator's tools, by a model. Script: `withdrawn_rule_purges_after_a_sites_loss`.

**How it showed.** One site withdrew a rule while the other was down, and was then lost and removed. The other purged a tag that was saved later.

**Cause.** The withdrawal was only in the lost site's list at the origin, which nobody read.

**Fix.** A removal first takes in that list's rules, quotas, revocations and rulings.

**Test.** `what_a_site_has_acknowledged_outlasts_its_removal` in `tests/simulation/test_asking_stories.py`.

**Cost.** A removal waits up to 2 s for the origin. If that is away, the removal goes ahead without the list.

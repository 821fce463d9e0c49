# A rule of `retain` purged nothing while the site that had set it was away

**Found by** the model that checked the promises, on three real sites. After 90 s two tags were still due, and no problem was shown.

**Cause.** Only the site that had set a rule applied it, until that site was removed. That was enough while any absent site blocked every purge.

**Fix.** A rule whose site cannot be reached falls to the first of the reachable sites. Several may then apply it at once, which the consents allow, and a minority can excuse nobody.

**Test.** `a_rule_goes_on_while_the_site_that_set_it_is_away` in `tests/support/simulation/absence_stories.py` failed before.

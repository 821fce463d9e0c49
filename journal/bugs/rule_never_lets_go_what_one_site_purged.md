# A rule never let go of a tag that one site had purged for itself

**Found by** a model that followed up the test of the operator's tools, in the simulation of sites.

**How it showed.** A cluster purged a tag and joined a fleet that had it. `retain --last 1` kept that tag there for ever, and did not list it as spared.

**Cause.** A rule took any site's purge for the fleet's.

**Fix.** In a fleet, only a ruling makes a tag purged for a rule. Any other is judged by its age and its uses.

**Test.** `a_rule_lets_an_older_tag_go_that_a_site_has_purged_for_itself` in `tests/support/simulation/purge_stories.py`.

**Cost.** None that is known.

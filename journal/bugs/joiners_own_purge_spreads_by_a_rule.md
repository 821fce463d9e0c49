# A rule purged for the whole fleet what one site had purged for itself

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A cluster purged a version, joined a fleet that had it, and set `retain --last 100`. The fleet's only tag was deleted.

**Cause.** The search for unfinished purges took every purge in its own catalog for the fleet's.

**Fix.** In a fleet, a rule finishes only the purges for which there is a ruling.

**Test.** `a_rule_does_not_spread_what_its_site_purged_before_it_joined` in `tests/support/simulation/purge_stories.py`.

**Cost.** A rule's purge that a join interrupts leaves its files, until `purge` is run.

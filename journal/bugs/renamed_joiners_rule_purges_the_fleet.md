# The rule of a cluster that joined under a new name purged the fleet's tags

**Found by** an independent test of sites, by a model. Script: `renamed_joiners_rule_purges_the_fleet`.

**How it showed.** Two of the fleet's tags were purged within seconds of the join.

**Cause.** The rule's arrival was dated by the record of the name under which it had been set.

**Fix.** A rule lists the restores, joins and removals that it knows of, and takes nothing while the fleet shows another. It then spares the tags of that moment until it is set again. See [the decision](../proof-before-a-purge.md).

**Test.** `tests/unit/policy/sites/test_upheavals.py`, and the step `join` of `python -m tests.simulation --upheavals`.

**Cost.** The tags that existed at the time stay until the rule is set again.

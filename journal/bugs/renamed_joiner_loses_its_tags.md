# A cluster that joined under a new name lost its tags to the fleet's rule

**Found by** an independent test of sites, by a model. Script: `renamed_joiner_loses_its_tags`.

**How it showed.** All three of the joiner's tags were purged within seconds.

**Cause.** A site doubted a tag only if the claim had the site's present name.

**Fix.** A rule lists the restores, joins and removals that it knows of, and takes nothing while the fleet shows another. It then spares the tags of that moment until it is set again. See [the decision](../proof-before-a-purge.md).

**Test.** `tests/unit/policy/sites/test_upheavals.py`, and the step `join` of `python -m tests.simulation --upheavals`.

**Cost.** The tags that existed at the time stay until the rule is set again.

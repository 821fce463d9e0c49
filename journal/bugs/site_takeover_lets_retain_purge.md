# A site's takeover let `retain` purge what it kept and served

**Found by** an independent test of an operator's tools, by a model. Script: `site_takeover_lets_retain_purge`.

**How it showed.** Between `site remove` and the new cluster's join, the other site purged both tags.

**Cause.** A removal put no rule in doubt.

**Fix.** A rule lists the restores, joins and removals that it knows of, and takes nothing while the fleet shows another. It then spares the tags of that moment until it is set again. See [the decision](../proof-before-a-purge.md).

**Test.** `tests/unit/policy/sites/test_upheavals.py`, and the step `removal` of `python -m tests.simulation --upheavals`.

**Cost.** The tags that existed at the time stay until the rule is set again.

# After a restore without the origin, `retain` purged what a lost deployment needed

**Found by** an independent test of restores, by a model. Script: `retain_purges_after_a_restore_without_the_origin`.

**How it showed.** The origin's return brought the rule back, and it purged the tag.

**Cause.** The restore left its mark only if it knew of a rule or a site.

**Fix.** There is no mark any more. A rule lists the restores, joins and removals that it knows of, and takes nothing while the fleet shows another. It then spares the tags of that moment until it is set again. See [the decision](../proof-before-a-purge.md).

**Test.** `test_a_commit_is_refused_for_a_rule_that_has_not_heard_of_a_restore` in `tests/unit/policy/test_retention.py`, and `tests/unit/policy/sites/test_upheavals.py`.

**Cost.** The tags that existed at the time stay until the rule is set again.

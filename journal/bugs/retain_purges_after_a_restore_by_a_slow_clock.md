# After a restore by a slow clock, `retain` purged what a lost deployment needed

**Found by** an independent test of restores, by a model. Script: `retain_purges_after_a_restore_by_a_slow_clock`.

**How it showed.** The restoring controller's clock was two minutes slow, and the rule purged the tag.

**Cause.** The restore left a mark with that controller's time, which was compared with the rule's and the tag's.

**Fix.** There is no mark any more. A rule lists the restores, joins and removals that it knows of, and takes nothing while the fleet shows another. It then spares the tags of that moment until it is set again. See [the decision](../proof-before-a-purge.md).

**Test.** `test_a_restore_needs_no_mark_and_no_clock` in `tests/unit/policy/sites/test_upheavals.py`, and the step `restore` of `python -m tests.simulation --upheavals`.

**Cost.** The tags that existed at the time stay until the rule is set again.

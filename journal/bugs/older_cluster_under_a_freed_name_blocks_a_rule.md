# An older cluster under a freed name stopped a rule of retain

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The rule never purged again, and spoke of a restore that had not happened.

**Cause.** A rule kept the highest generation for each site's name, which was the former holder's.

**Fix.** It keeps one for each tenure.

**Test.** `test_a_rule_takes_note_of_an_older_cluster_under_a_freed_name` in `tests/unit/policy/sites/test_upheavals.py`.

**Cost.** None.

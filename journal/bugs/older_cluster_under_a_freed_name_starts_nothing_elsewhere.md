# An older cluster under a freed name could start nothing in other sites

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** Its `--anywhere` replicas stayed queued, because "a catalog was restored while the share travelled".

**Cause.** The last generation that was heard from a site was kept by name, and outlasted its removal.

**Fix.** It is dropped whenever the name's fleet or tenure changes.

**Test.** `test_an_older_cluster_that_takes_a_freed_name_has_its_share_taken` in `tests/unit/policy/sites/test_splitting.py`.

**Cost.** None.

# After a reverted release, the plan hid the purge of the way back

**Found by** an independent test of this round's fix of `apply`, by a model.

**How it showed.** A deployment served two versions, was given a bad one, and went back. The plan of its next release listed no purge, and a rule then purged the first version.

**Cause.** The plan took the latest earlier release that had served, which after a revert is the present one again.

**Fix.** It counts each release once, passes over the present one, and adds the one that the cluster calls `previous`.

**Test.** `test_the_plan_lists_the_way_back_that_a_reverted_release_left` in `tests/system/client/test_apply.py`.

**Scripts.** `plan_misses_the_way_back_after_a_revert`

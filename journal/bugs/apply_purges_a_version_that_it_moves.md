# A rule purged a version while `apply` moved it

**Found by** an independent test of the admitted faults, by a model.

**How it showed.** An adapter's old tag moved between deployments. The attach took 8 s, and an unchanged rule purged the tag after the detach.

**Cause.** Between two writes no entry spared the version.

**Fix.** The plan finds each version that only changing entries spare, before and after, and `apply` keeps it meanwhile. See [the decision](../apply-plans-its-purges.md).

**Test.** `test_no_rule_takes_versions_while_they_change_places` in `tests/system/client/test_apply.py`.

**Cost.** Two more writes for each such version, and one copy is fetched if there is none.

**Scripts.** `apply_purges_a_version_that_it_moves`

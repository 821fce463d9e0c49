# A team's `apply` let a rule purge a shared version that it was moving

**Found by** an independent test of this round's fix of `apply`, by a model.

**How it showed.** An adapter of no team moved between a team's deployments. The quota refused a write after the detach, and an admin's rule purged the adapter.

**Cause.** A team's token saw only the rules on its own names, and may not keep a shared version.

**Fix.** `GET /v1/retention?in_force=true` also lists the rules on shared names. The write that loses such a version waits for one that gains it, and a plan that has no such order is refused. See [the decision](../apply-plans-its-purges.md).

**Test.** `test_a_team_gains_a_shared_version_before_it_lets_go` and the two after it, in `tests/system/client/test_apply.py`.

**Cost.** A team cannot swap two shared versions that a rule only spares in one step, unless an admin keeps one.

**Scripts.** `teams_apply_purges_a_shared_version`

# After a restore, a silent node with no GPUs stopped every team

**Found by** an independent test of the fixes for Pods, by a model.

**How it showed.** A team that used none of its 400 GPUs was refused one, since a CPU node had yet to report.

**Cause.** The fix of [restore_lets_a_team_pass_its_quota](restore_lets_a_team_pass_its_quota.md) counted a node with no whole GPUs as 1,024, in case it had shares. That guess was wrong for the commonest such node.

**Fix.** The gate controller describes a Node's shares too, and the node counts for just what it has.

**Test.** `tests/unit/policy/test_uncounted.py`.

**Cost.** GPUs that a Node offers only through DRA are not in its description, so they count only once it has reported.

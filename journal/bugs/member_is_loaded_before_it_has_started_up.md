# `on_load` ran on a prestarted member before it had started up

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** Rank 1's hook was refused a connection, so the group failed.

**Cause.** The agent waited for no port or text of a member that need not show readiness. But a prestarted process has no rank, so all start up alike.

**Fix.** Every prestarted member must open its port or print its text before `on_load`, as the manual says.

**Test.** `test_a_prestarted_member_must_start_up_as_rank_0_does`.

**Cost.** None.

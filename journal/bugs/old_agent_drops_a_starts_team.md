# A team's start had no team after an upgrade and a restore

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** An agent of 0.6.0 launched a team's servers and was upgraded. After a restore the team could not stop them, and they did not count against its quota.

**Cause.** That agent dropped the field, and its successor did not take it from its orders.

**Fix.** An agent takes a running server's team from its orders.

**Test.** `test_a_server_that_an_older_agent_launched_is_reported_with_the_team_in_its_orders` in `tests/unit/policy/agent/test_starts.py`.

**Cost.** None. An agent that is still of 0.6.0 at the restore cannot say the team.

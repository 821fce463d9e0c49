# A hung server was offered when its agent returned

**Found by** a model that tried the limits that the journal admitted. Script: `hung_server_offered_when_agent_returns`.

**How it showed.** A replica that hung while its agent was down was an endpoint again for 5 s.

**Cause.** An adopted server counted as healthy until its first probe timed out.

**Fix.** Adopted servers get half a second to answer before the agent reports. One that does not is unhealthy until a probe succeeds.

**Test.** `test_a_server_that_hung_while_no_agent_ran_is_adopted_as_unhealthy` in `tests/contract/agent/test_what_servers_leave.py`.

**Cost.** A restart takes up to half a second longer, and a server that is slower than that leaves the endpoints until it answers.

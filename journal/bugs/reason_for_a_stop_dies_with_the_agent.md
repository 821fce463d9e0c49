# An agent that died before it could report a stop took the reason with it

**Found by** `test_no_promise_breaks_under_random_faults`, seed 1, as `ended_without_cause`. 0.8.0 has the same code.

**How it showed.** All controllers were killed. About two seconds later an agent stopped a server whose health checks had failed for 6 s, and saw it end. Within the next second that agent was killed, with its report still unheard. The next agent found a running start in its orders and no trace of a server, so the start failed with `machine_restarted` instead of `not_ready`. The checker was right: an agent's crash ends no server.

**Cause.** [The earlier fix](restart_during_a_stop_falsifies_the_reason.md) keeps the reason in the keeper's notes until an agent has read them. That is too short, since it is needed until the catalog has it. A server that was told to stop leaves no exit marker, so once the keeper had exited the reason was only in the agent's memory.

**Fix.** The agent writes the reason beside the server's log before it lets the keeper exit. Later agents read it as they read exit markers, and the next run of that start deletes it. Keeping the keeper alive until the catalog has the end was rejected: it needs a new action of the state machine, and a restart would give one start two keepers.

**Tests.** `test_the_reason_for_a_stop_outlasts_an_agent_that_saw_the_server_end` in `tests/contract/agent/test_what_servers_leave.py`. `tests/contract/agent/test_server_logs.py` checks the budget and torn files.

**Cost.** One block of the logs' budget for each such stop, written after the exit has been reported to the state machine. If the budget or the disk has no room, the reason stays in memory only, as it does for a pin without a server.

# A paused keeper held up a stop for ever

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** The server got no signal, and the reason said that it had outlived SIGKILL.

**Cause.** The agent left the stop to the keeper, and inferred the SIGKILL from the time alone.

**Fix.** The agent resumes a keeper at a stop and every 5 s. If the keeper still notes no stop, the agent kills it after `stop_grace`. Only a stop that was noted, or a kill, leads to `unkillable`.

**Test.** `test_a_paused_keeper_holds_up_no_end`.

**Cost.** None.

# A restart during a stop falsified the reason

**Found by** a model that tested the agent. Script: `restart_during_a_stop_falsifies_the_reason`.

**How it showed.** A server that was being stopped as `not_ready` failed with `machine_restarted` if its agent restarted meanwhile.

**Cause.** The reason lived only in the agent's memory.

**Fix.** It is written to the keeper's notes before the signal, and the keeper stays until an agent has read it.

**Test.** `test_the_reason_for_a_stop_outlasts_the_agent` in `tests/contract/agent/test_what_servers_leave.py`.

**Cost.** None.

# After an agent's restart, a closed port counted as healthy

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** A server with `ready.stdout` lost its listener while its agent was down, and stayed among the endpoints.

**Cause.** A refused connection passed until the server had listened once, and each new agent forgot that it had.

**Fix.** No refused connection passes. A server with a port is ready only once it listens, so there is nothing to remember.

**Test.** `test_a_port_that_closed_while_no_agent_ran_is_noticed`.

**Cost.** None.

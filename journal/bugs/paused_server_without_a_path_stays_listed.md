# A hung server stayed listed unless its runtime had `ready.http`

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** A minute after SIGSTOP it was among the endpoints, with no reason.

**Cause.** The kernel completes a connection until the backlog is full, and the probe asked no more.

**Fix.** The agent [judges progress](../signs-of-life.md) by the listener's queue and the processes' time.

**Test.** `test_a_server_that_accepts_nothing_is_unhealthy_for_any_agent`. `test_a_server_that_is_busy_with_a_request_stays_healthy` guards the other side.

**Cost.** Each such probe also reads the kernel's list of listeners.

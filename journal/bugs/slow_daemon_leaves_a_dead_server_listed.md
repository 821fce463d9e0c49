# A dead server stayed listed while its daemon was slow

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** 30 s after the exit, the replica was `running` with no reason.

**Cause.** The health checks had ended, and the clean-up reported only after a failed try.

**Fix.** A clean-up that takes over a second gives the start a reason, which takes it out of the endpoints.

**Test.** `test_an_exit_is_told_while_the_daemon_is_slow_to_clean_up`.

**Cost.** None.

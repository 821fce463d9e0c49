# A successful hook's output got its server stopped

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** The server had made its standard error non-blocking. A hook wrote 2 MB, and the start failed with `EAGAIN`.

**Cause.** The keeper passed a hook's output on through the server's own pipe, and so shared its flags.

**Fix.** Hooks' output reaches the log through a pipe that only the keeper has, and short writes are continued.

**Test.** `test_a_hooks_output_is_logged_whatever_the_server_does_to_its_own`.

**Cost.** None.

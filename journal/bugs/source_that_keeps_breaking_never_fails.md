# A source that kept breaking never counted as too slow

**Found by.** A model that tested the clients.

**How it showed.** Connections that each ended after 16 kB gave 8 kB/s, and the publish went on without a word.

**Cause.** Neither a wait that ended in a break nor the time to open a connection was counted, so no window of 10 s ever ended.

**Fix.** Both count now. The opening counts only for a connection that then breaks, and for at most one window, so a slow first
byte or a hub's rate limit does not end a publish.

**Test.** `tests/contract/publish/test_web.py`, `test_a_source_that_keeps_breaking_is_too_slow`.

**Cost.** None known.

**Scripts.** `source_that_keeps_breaking_never_fails`.

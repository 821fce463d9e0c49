# While the origin was away, a start's reason kept turning into a wait for a peer

**Found by** the console's tests, after each request came to be repeated by itself.

**How it showed.** Two machines fetched a version whose origin was down. Every three seconds one of them showed `stalled` for half a second, instead of `origin_unavailable`.

**Cause.** They take turns at the origin. Both forgot the reason at each change, and the next failure now comes only after several tries.

**Fix.** That reason outlasts a change of source, until a piece arrives or the peer advances or gives another.

**Test.** `test_a_burst_tells_what_is_so_now` in `tests/system/console/test_truthfulness.py`.

# Every controller read a drained machine's copies at the origin

**Found by** a model that tested the [new check of `drain --wait`](drain_wait_leaves_last_copy.md), which caused it. Script: `every_controller_reads_a_drained_copy`.

**How it showed.** With three controllers, the origin sent a drained machine's only copy three times.

**Cause.** An unfinished check was answered with 503, on which the client tries the next controller. Each began its own read, and nothing ended those.

**Fix.** The answer is 409, which is final. A check that nobody has asked about for 30 s is cancelled.

**Test.** `test_a_look_that_is_unfinished_or_fails_has_not_passed` in `tests/system/origin/test_departures.py`.

**Cost.** None. The Python client's `manage("forget", ...)` still asks a second controller when the first is slow to answer.

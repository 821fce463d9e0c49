# A release that its trial had cleared was still called a crash loop

**Found by** a model that tested the fix of `two_machines_kill_ready_servers.md`, which caused it.

**How it showed.** The release served in full on sound machines, but `scale --wait` failed with `crash_loop`, and the next rollback went past it. A new replica also reached a machine that had taken the blame.

**Cause.** The verdict left the reason as it was. And, by reading, a queued start could move to such a machine, since that has a warm copy.

**Fix.** The reason is dropped when machines take the blame, and moves avoid them too.

**Test.** `test_a_release_that_has_been_cleared_is_no_crash_loop` and the one after it, in `tests/policy/scheduler/test_taking_the_blame.py`. The second checks only which machines a move avoids.

**Cost.** None.

**Scripts.** `cleared_release_is_still_called_a_crash_loop`.

# A container that relied on a slow check got no check of its own

**Found by** a model that read the agent's code. It was shown on the agent's state machine, and not on a kubelet.

**How it showed.** A check took 50 s. A file was written to 40 s later, and the Pod's next container started on it. Nothing found the damage afterwards.

**Cause.** A check [counts for as long again as it took](container_restarts_unchecked.md), so that the kubelet can come back for it. Within that time the agent answered at once.

**Fix.** It first compares the files' stamps and the folder with what the check saw, and checks in full if they differ. The disk is then read behind the start, so damage that moves no stamp gets the Pod evicted.

**Test.** `test_a_start_that_relies_on_a_slow_check_is_refused_after_a_write_and_followed_by_a_read` in `tests/unit/policy/agent/test_container_checks.py`.

**Cost.** One more read of the copy behind such a start, which includes the first container on a copy that is not resident.

A server's launch can also use a check that was already under way for another start. That needed no change: the launch follows the check's end at once, and the stamps are compared then.

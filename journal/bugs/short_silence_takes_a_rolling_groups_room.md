# A silence of seconds gave a rolling group's GPUs away

**Found by** an independent test of the scheduler, by a model.

**How it showed.** Rank 0's machine was briefly cut off while rank 1 was stopping, and a lower priority took one of its GPUs for good.

**Cause.** A machine that took no starts did not count, so too few were left and all were given up.

**Fix.** A machine counts until its replicas are due for replacement, and while it has yet to report.

**Test.** `tests/unit/policy/scheduler/test_finding_room.py`.

**Cost.** Those GPUs stay idle for up to 15 s longer after a real crash.

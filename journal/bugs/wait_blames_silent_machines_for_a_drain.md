# `scale --wait` blamed silent machines for a drain

**Found by** an independent test of the manual as a user follows it, by a model.

**How it showed.** After an autoscaler had lowered the count, the command said that three replicas were on silent machines. They were draining.

**Cause.** It gave that one reason for any start above the count.

**Fix.** If the count changed during the wait, it says that they may be draining.

**Test.** `tests/unit/cli/test_wait_notes.py`.

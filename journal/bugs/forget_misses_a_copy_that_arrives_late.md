# `forget` took a copy that had arrived during its check

**Found by** a model that tested the core. Script: `forget_misses_a_copy_that_arrives_late`.

**How it showed.** While `forget` read the origin, the machine was warmed with a version that had rotted there, and vouched for it. Another machine evicted its copy, and `forget` succeeded.

**Cause.** The check made at most two passes, whatever had arrived meanwhile, and drained the machine only if it relied on a holder.

**Fix.** A machine that holds anything is drained once a first check has passed, and only a check that began after that counts. It must cover all that the machine holds when its result is used, and its holders must still answer and stay. A holder's word is kept between the rounds of one drain, or each poll would have it read its copies again.

**Test.** `test_a_copy_that_arrives_during_the_check_is_checked_too` and the two after it, in `tests/system/origin/test_departures.py`.

**Cost.** One more commit and one more look for each `forget`. One that is refused by the later check leaves the machine drained.

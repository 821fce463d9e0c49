# A slow link was forgotten once its fetch had ended

**Found by** the simulation of a ramp amid other traffic.

**How it showed.** A late start went to a machine that had been found slow a minute before, although others were free.

**Cause.** The verdict belonged to a version's fetches, and ended with the last of them.

**Fix.** The planner keeps it for ten minutes. Over 16 seeds on 33 machines the mean p99 fell from 1.45 to 1.30 floors. In the four slow runs that were read, a start still went to a machine that was known to be slow.
That is the planner's last resort when no other is free.

**Test.** `test_a_slow_link_is_remembered_for_a_while_after_its_fetch_has_ended` in `tests/unit/policy/planner/test_bursts.py`.

# A drain could end one commit early

**Found by** the simulation of rolls, on one of 2,000 seeds.

**How it showed.** A drain of 12 s ended after 11.75 s.

**Cause.** The scheduler's clock for durations moves at each commit, so a drain was timed from the commit before its own. The check of its end
usually lags as much, but not when it comes straight after a commit.

**Fix.** A drain begins at the present value of that clock.

**Test.** That seed, in `tests/unit/policy/scheduler/test_room_of_rolls.py`.

**Cost.** A drain lasts up to one commit longer than before.

**Scripts.** None.

# A long trial held up a higher count

**Found by** a model that tested the fix of `three_broken_machines_roll_back.md`, which caused it.

**How it showed.** A lone replica's trial was to last 108 s. The count was raised to 6, and nothing was started until it ended.

**Cause.** Only a deployment of one replica may have a trial of over a minute, but that was checked only when it began.

**Fix.** It is checked at each pass. A trial that can no longer be afforded ends in a rollback, like one that could not be held.

**Test.** `test_a_long_trial_does_not_hold_up_a_higher_count` in `tests/unit/policy/scheduler/test_room_of_rolls.py`.

**Cost.** The machine may have been at fault. A shorter trial still held a higher count up, until the good release was made to [take over](two_machines_kill_ready_servers.md).

**Scripts.** `long_trial_holds_up_a_higher_count`.

# A roll that may dip still emptied one machine first

**Found by** a model that tested the fix of `roll_leaves_all_replicas_on_one_machine.md`.

**How it showed.** With `max_unavailable` 2, both remaining replicas of four were on one machine for a whole load.

**Cause.** Only the stops of spare replicas looked at the spread.

**Fix.** Stops for room do too, judged by the number that will then serve.

**Test.** `test_a_roll_that_may_dip_keeps_the_rest_spread` in `tests/unit/policy/scheduler/test_room_of_rolls.py`.

**Cost.** That part of a wave waits until the crowded machine has the new version.

**Scripts.** `max_unavailable_empties_one_machine`.

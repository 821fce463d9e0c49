# A roll left all serving replicas on one machine

**Found by** a model that tested the deployments.

**How it showed.** A roll with a lower count stopped all old replicas of one machine, and its rollback kept the rest on the other. In a roll of two, both endpoints shared a machine for a whole load.

**Cause.** Old replicas were always stopped one machine after another, to free disk room, even if none was needed.

**Fix.** Those on a machine or rack with over half of the count go first, unless a new replica needs the room of several on one machine.

**Test.** The tests of spread in `tests/unit/policy/scheduler/test_room_of_rolls.py`.

**Cost.** None.

**Scripts.** `roll_leaves_all_replicas_on_one_machine`.

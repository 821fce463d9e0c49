# A waiting deployment could still take a roll's room

**Found by** a model that tested the deployments saw it once. A new simulation, `--contests`, then lost room on 4 of 2,000 seeds.

**How it showed.** A roll on a full fleet ended below its count for good.

**Cause.** Three gaps. A claim was not made, or was dropped, while there was other room, which the rival then took as well. And a claim on room that was already free lived only in the leader's memory.

**Fix.** A stopped replica's room is due to its deployment for one more pass. Free room stays claimed through a pause while another deployment waits that could use it, and is noted in the record as `room_due`. The simulation is now clean on those 2,000 seeds.

**Test.** The two tests of a roll's pause, and those four seeds, in `tests/unit/policy/scheduler/test_room_of_rolls.py`.

**Tried and dropped.** Keeping the room while any deployment waited, pause or not. That closed machines for a whole roll on a fleet with room to spare.

**Cost.** On a full fleet, all of a claimed machine's free GPUs stay closed during a roll's pause of up to a minute. A 0.5.0 leader drops the new field.

**Scripts.** None.

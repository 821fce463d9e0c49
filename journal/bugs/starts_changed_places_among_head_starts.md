# Starts changed places among machines that all lacked room

**Found by** a trace of `sole-victims`, which took 9.4 floors where the origin's rate allowed 4.9.

**How it showed.** After 34 s one machine had its room. Every other then called off a check that was nine tenths done, and began it again.

**Cause.** The planner took any fetch that had reported bytes for one with room, and a head start reports bytes. One start rightly moved to the machine with room. The machine that it left then no longer said that it waited,
so the next start moved there, and so on through the burst.

**Fix.** A fetch says when it is in a head start, and counts as having room only after that.

**Test.** `test_a_head_start_is_not_taken_for_room` in `tests/unit/policy/planner/test_waiting_for_room.py`.

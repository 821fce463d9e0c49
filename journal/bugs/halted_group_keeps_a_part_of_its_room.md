# A halted deployment of groups kept idle GPUs for good

**Found by** the oracle of room, in simulation.

**How it showed.** The new release fitted no fleet of that size, and the good one had lost a machine. The other machine stayed idle and closed to all.

**Cause.** A part of a group's room was given up only while the deployment waited in the queue, which such a one does not.

**Fix.** It is also given up once the stand-in is refused and no more room is coming.

**Test.** `tests/unit/policy/scheduler/test_finding_room.py`.

**Cost.** None.

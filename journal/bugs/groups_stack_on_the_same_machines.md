# All groups of a deployment went to the same machines

**Found by** an independent test of the scheduler, by a model.

**How it showed.** Four groups of two machines all ran on two of four machines.

**Cause.** A machine was shunned once it had over half of the members, which none ever has.

**Fix.** It is shunned at half of the groups. If all are, the emptiest go first. A lower count looks at every rank too.

**Test.** `tests/unit/policy/scheduler/test_finding_room.py`.

**Cost.** More machines fetch the version. A roll still stops old groups in no order of crowding.

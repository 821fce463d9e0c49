# A group that lost a machine stayed down beside preemptible work

**Found by** an independent test of the scheduler, by a model.

**How it showed.** The only other machine ran work of a lower priority, and nothing served after 75 s.

**Cause.** The count of groups that would fit left out preemptible GPUs.

**Fix.** It uses [the one model of room](../one-model-of-room.md).

**Test.** `tests/unit/policy/scheduler/test_finding_room.py`.

**Cost.** None.

# A roll to wider replicas never moved beside preemptible work

**Found by** an independent test of the scheduler, by a model.

**How it showed.** The room that it needed was half its own and half preemptible.

**Cause.** `Capacity.slots` counted free and own GPUs, and the placer counted free and preemptible ones.

**Fix.** Both use `Need.room_on`. See [one model of room](../one-model-of-room.md).

**Test.** `tests/unit/policy/scheduler/test_finding_room.py`.

**Cost.** None.

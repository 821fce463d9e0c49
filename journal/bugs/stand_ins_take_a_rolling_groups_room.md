# A roll to groups started and stopped stand-ins without end

**Found by** the oracle of room, in simulation, by a model.

**How it showed.** On two machines, a stand-in took each as soon as it was free, and was then stopped to make room for the group.

**Cause.** Stand-ins kept off the machines that were still clearing, but not off those that had cleared.

**Fix.** They keep off both.

**Test.** `tests/simulation/scheduler/test_room_oracle.py`.

**Cost.** None.

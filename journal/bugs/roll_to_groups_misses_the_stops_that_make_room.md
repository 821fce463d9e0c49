# A roll to groups missed the stops that would have made room

**Found by** the oracle of room, in simulation, by a model.

**How it showed.** Two old replicas shared a machine, and stopping both was allowed and enough. The roll asked for a higher `max_unavailable`.

**Cause.** Only the first few replicas in order of machine were tried together.

**Fix.** They are ordered by how few stops give their machine a slot.

**Test.** `tests/simulation/scheduler/test_room_oracle.py`.

**Cost.** None. The search is still greedy.

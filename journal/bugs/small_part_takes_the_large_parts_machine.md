# A group that fits was refused with `no_disk_space`

**Found by** an independent test of the scheduler, by a model.

**How it showed.** Rank 0's small part took the only machine with room for the large one.

**Cause.** Ranks chose in turn, and no choice was taken back.

**Fix.** If that fails, ranks are matched to the machines that have room, by augmenting paths.

**Test.** `tests/unit/policy/scheduler/test_finding_room.py`.

**Cost.** None.

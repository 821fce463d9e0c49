# A version in memory was served with nothing on the disk, beside idle copies

**Found by** reading the code, by a model.

**How it showed.** A start had taken the room of the version's base. The version was then served from memory, and a reboot with the origin away left no copy of it, although the disk held only an idle one.

**Cause.** A version that has lost its base is written only into free room, and disks are always full.

**Fix.** None stands. Writing it in place of idle copies [kept another deployment down](backing_takes_a_crashed_replicas_room.md), and was undone. [The other options](../what-stays-open-about-copies.md) did no better.

**Test.** `test_a_release_that_is_served_with_no_base_is_written_in_place_of_an_idle_copy` in `tests/unit/policy/test_in_memory.py` is an expected failure.

**Cost.** None.

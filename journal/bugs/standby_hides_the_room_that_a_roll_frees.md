# A standby hid the disk room that a roll had freed

**Found by** the simulation of rolls with standbys, before any release had them.

**How it showed.** A roll stopped a replica to make room for a large release, was then refused that room, and activated a standby of the old release in its place.

**Cause.** The planner remembers which machines are too full for a version, and forgot that only when a version lost its last start there. A standby of the same version was still a start.

**Fix.** Any change to the starts of a machine with standbys makes it look again.

**Test.** `test_the_disk_room_that_a_roll_frees_is_found_beside_a_standby_of_the_old_release` in `tests/unit/policy/scheduler/test_standbys.py`.

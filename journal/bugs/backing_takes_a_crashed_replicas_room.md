# After one crash, a deployment stayed down because a version in memory had taken its copy's room

**Found by** an independent test of the scheduler, by a model. No release had it.

**How it showed.** A full machine served one deployment from its disk, and a version in memory whose base had gone. The first one's server crashed, and its replacement had `no_disk_space` for good.

**Cause.** A fix wrote a served version in memory to the disk in place of any idle copy, and a replica's copy is idle for a moment after a crash.

**Fix.** That fix was undone. Such a version is again written only into free room, unless it is kept.

**Test.** `test_a_served_release_with_no_base_takes_no_room_from_a_server_that_is_being_replaced` in `tests/unit/policy/test_in_memory.py`.

**Cost.** [A reboot takes such a version](../what-stays-open-about-copies.md) again.

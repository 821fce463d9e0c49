# With `direct_io = false`, a server read rot through an io_uring

**Found by** an independent test of the admitted faults, by a model. Script: `ring_reads_a_disk_that_is_not_verified`.

**How it showed.** A shielded server opened its weights with `O_DIRECT` through a ring, and read a block that had rotted beneath the page cache.

**Cause.** That setting let every ring be made, for the sake of uvloop's, and a filter cannot see a ring's requests. With no setting, a ring that was made between two loads had the same reach.

**Fix.** No ring is made while a disk is unread. With that setting, rings of libuv's two sizes fail, which libuv expects, and all others wait. The sizes decide only between failing and waiting, so a wrong guess cannot give a wrong byte. A server that has a ring is not shielded again, so its hooks wait for the read.

Holding libuv's rings too would have made every warm start of vLLM wait for its disk. Failing all rings would have ended a loader that needs one, on a cold start too.

**Test.** The `io_uring` cases and `test_every_agent_hears_of_a_ring_that_could_open_a_later_copy` in `tests/contract/agent/test_direct_reads.py`, and `test_a_hook_waits_for_the_read_once_its_server_has_a_ring` in `tests/unit/policy/agent/test_shielding.py`.

**Cost.** With that setting, a loader that needs a ring of 64 or 256 entries fails, and must drop it.

# A release in memory leased any older copy that had the same small file

**Found by** the independent record of clients' calls, by a model, on code that was never released.

**How it showed.** A start failed with `no_disk_space` although an idle copy could have gone. That copy had the same `LICENSE` as a release that was served from memory. A purged base stayed on a disk for the same reason.

**Cause.** For each file that no delta makes, the agent counted the oldest copy that had it among the release's sources, and a pinned release now leases its sources. Small files are not hard links, so the oldest was seldom the base.

**Fix.** The files that the fewest copies have are assigned first, each to the copy that has the most of the release's files. A file that a chosen copy has needs no other.

**Test.** `test_a_served_release_leases_no_other_copy_that_has_the_same_small_file` in `tests/unit/policy/test_in_memory.py`.

**Cost.** None.

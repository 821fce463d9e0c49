# Purged versions stayed on the disks beside a version in memory

**Found by** an independent check of a record of requests, by a model.

**How it showed.** 45 s after their purges, two tags were still whole on the disk and in custody.

**Cause.** A version in memory leased its sources, and nothing wrote it to the disk until 16 deltas had gathered.

**Fix.** Once it has rested on a purged source for 20 s, or for an hour after a rule's purge, it gets a backing. Only when that is on the disk do the sources go. With no room for it, they stay.

**Test.** `test_a_release_is_written_so_that_its_purged_base_can_go` in `tests/unit/policy/test_in_memory.py`.

**Tried and dropped.** Waiting 20 s after a rule's purge too. With two releases in memory and `--last 3`, that works out at three whole writes in four releases, instead of one in 17. The fault test of versions in memory forbids it.

**Cost.** An operator's purge of a base writes the releases that are in memory, and the next one is written whole. While releases keep coming, a base that a rule has purged still stays until 16 deltas have gathered.

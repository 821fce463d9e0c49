# After a refill, a purge deleted a separate cluster's version from both stores

**Found by** an independent test of mirrors, by a model.

**How it showed.** The origin was given an empty folder while one of two clusters was down. The other refilled it, and its purge then emptied both stores. A rollback did the same.

**Cause.** A purge looked for neighbours only at the origin, which had forgotten them.

**Fix.** The mirrors and each cluster's lasting facts [name every neighbour with its serial](../roll-of-clusters.md). While the origin lacks that seal, neither a purge nor a sweep deletes what the neighbour may have.

**Test.** The stories that end in `after_a_refill` and `after_a_rollback`, in `tests/support/simulation/neighbour_stories.py`.

# A purge deleted the files of a cluster of 0.7.0 that had come back after its takeover

**Found by** a model that read the code. It was the cost of [an earlier fix](takeover_purges_the_old_clusters_files.md).

**Cause.** A cluster that was taken over counted as lost until it left a mark that it was at work, and 0.7.0 leaves none.

**Fix.** It counts as lost only if its own list at the origin has `has_noted_all`, which came in the same release as the mark.

**Considered.** Going by the format of the backup. That would have missed the takeovers that have happened already, and a third cluster's purges.

**Test.** `test_a_lost_cluster_that_would_come_back_unseen_keeps_its_files_until_force` in `tests/contract/origin/test_purge.py`.

**Cost.** The heir of such a cluster frees the inherited versions' files only with `purge --force`, and never by a rule.

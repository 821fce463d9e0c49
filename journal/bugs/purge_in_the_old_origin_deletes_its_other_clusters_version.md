# A purge in an old origin deleted the version of a cluster that still used it

**Found by** an independent test of mirrors, by a model.

**How it showed.** The old origin was added as a mirror after a promotion. A purge then deleted a version there, although a separate cluster had it and no other store.

**Cause.** The new origin's mark was taken to speak for all users of the mirror.

**Fix.** Before a mirror is cleared, its own notes and lists are read for each cluster whose origin is another store. `weightline mirrors` names the cluster for which the files stay.

**Test.** `a_mirror_keeps_the_version_of_a_cluster_whose_origin_it_is` in `tests/support/simulation/neighbour_stories.py`.

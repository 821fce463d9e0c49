# A cluster that had taken over purged the files of the old one, which was back at work

**Found by** an independent test of other tests' leads, by a model. Script: `takeover_purges_the_old_clusters_files`.

**How it showed.** After a plain `purge` in the new cluster, a start in the old one failed with `origin_changed`.

**Cause.** A predecessor was left out of a version's users for good.

**Fix.** The heir leaves word of the takeover under `clusters/` at the origin. Each leader looks there as it begins and every 5 s, and answers such word with a mark that it is at work. From then on it counts as any other cluster.

**Test.** `test_a_lost_cluster_that_comes_back_takes_nothing_from_its_heir` in `tests/system/catalog/test_shared_origin.py`.

**Cost.** One listing every 5 s for each cluster. An old cluster that comes back with release 0.7.0 leaves no mark.

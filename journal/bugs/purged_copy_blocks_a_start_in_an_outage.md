# A purged version's copy blocked a start after a restart in an outage

**Found by** a model that tested the latest fixes.

**How it showed.** The copy of a version that had been purged earlier filled a disk. The origin went down, and the machine's controller restarted meanwhile. A start that needed the room failed with `origin_unavailable`, although a peer held its version.

**Cause.** It came with the fix in `new_cluster_gives_up_a_purged_versions_shared_file.md`. The list of the versions that only the origin remembers was kept in memory alone, so after each start every purged copy needed the origin again.

**Fix.** Each controller writes its latest list to `other-versions.json` beside its etcd credentials, with the manifests, the purged versions for which it is good, the cluster's id, the generation and a checksum.
After a restart that list serves until the origin has answered again. A file that is missing, damaged, or of another cluster or generation counts as no list. A new generation is listed anew. The file is written in the background, and a failed write is only logged.

**Tried and dropped.** On paper: writing the file only when the origin has no other version. A cluster that shares its origin with a lost one would have kept the bug.

**Test.** `test_that_list_outlasts_a_restart_if_it_is_whole_and_of_this_catalog` in `tests/system/origin/test_departures.py`.

**Cost.** A new file, written after a purge, a restore and a start. A controller that has no list for a version still keeps its copies until the origin is back. That takes a purge just before the outage, or a controller that is new, newly upgraded or was down since before the purge.

**Scripts.** `purged_copy_blocks_a_start_in_an_outage.py`.

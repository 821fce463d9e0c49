# A new cluster gave up a saved version's last file in a purged version's copy

**Found by** a model that tested the core.

**How it showed.** `a:1` and `a:2` shared their weights, `a:1` was purged, and a machine held only `a:1`. The origin lost the shared file, and the machine enrolled in a new cluster before its restore. `forget` passed.

**Cause.** The origin's record of a purged name was taken for no record, so the copy needed nothing. The files of other versions were looked for only in the catalog, which was empty.

**Fix.** A name that only the origin remembers as purged is checked like any purged version, for eviction too. The versions that only the origin remembers count among those that may need its files.
The same holds for a version that the new cluster itself has published and purged. Each controller lists the origin's other versions in the background once it sees a purge, and keeps the answer, so an outage of the origin that begins later holds no copy back.

**Tried and dropped.** Keeping such a copy until the catalog knows its name, on paper. A cluster that is never restored would keep it for good. Also on paper: asking the origin at each eviction, which no purged copy would pass in an outage, and a mark made by `purge`, which versions purged by 0.5.0 would lack.

**Test.** `test_before_a_restore_a_purged_versions_copy_counts_for_the_files_that_others_have` in `tests/system/origin/test_departures.py`. The next two tests there are for a version that the new cluster has purged.

**Cost.** Giving up such a copy costs a read of every record at the origin that the catalog lacks. In any cluster, each controller lists the origin's versions after a purge, and at its start if any version is purged. If the origin is away just after a purge, that version's copies stay until it is back. See `purged_copy_blocks_a_start_in_an_outage.md` for restarts.

**Scripts.** `new_cluster_gives_up_a_purged_versions_shared_file.py` and `new_cluster_gives_up_its_own_purged_versions_shared_file.py`.

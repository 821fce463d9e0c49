# A new cluster gave up a saved version's last file in a purged version's copy

**Found by** a model that tested the core.

**How it showed.** `a:1` and `a:2` shared their weights, `a:1` was purged, and a machine held only `a:1`. The origin lost the shared file, and the machine enrolled in a new cluster before its restore. `forget` passed.

**Cause.** The origin's record of a purged name was taken for no record, so the copy needed nothing. The files of other versions were looked for only in the catalog, which was empty.

**Fix.** A name that only the origin remembers as purged is checked like any purged version, for eviction too. The versions that only the origin remembers count among those that may need its files.

**Tried and dropped.** Keeping such a copy until the catalog knows its name, on paper. A cluster that is never restored would keep it for good.

**Test.** `test_before_a_restore_a_purged_versions_copy_counts_for_the_files_that_others_have` in `tests/origin/test_departures.py`. The next test there is an expected failure for the case below.

**Cost.** Giving up such a copy costs a read of every record at the origin that the catalog lacks. A version that the new cluster itself has published and purged is still compared with its own catalog alone, so that its copies can go while the origin is away.

**Scripts.** `new_cluster_gives_up_a_purged_versions_shared_file.py`.

# A full disk was taken for an empty one

**Found by** a model that followed up leads from reading the code.

**How it showed.** After a restart of all, the catalog reopened without acknowledged writes that only a full disk had. With several full disks, `status` advised an `accept-loss` that opened an empty catalog.

**Cause.** Any error or exit of etcd during a founding was blamed on the copy, and two of them made the disk count as empty. So did an error in reading the log.

**Fix.** A copy counts as damaged only if a check fails, or if etcd fails on it twice and each time runs on an empty copy beside it. A disk that is full or takes no writes keeps its place in the comparison, and tells the uncommitted end of its log. Another replica founds in its place only if that gives it the whole log. Otherwise the catalog waits, and says why. An accepted loss is withdrawn if the last disk with data then proves damaged too.

**What failed.** At first a full disk tried to found before it gave way. That attempt appends an entry under a new term, after which no other log can match it. So the disk is tested before the attempt.

**Test.** `test_a_disk_that_cannot_be_used_is_not_taken_for_empty` and `test_the_others_reopen_beside_a_freshest_disk_that_cannot_be_used` in `tests/contract/catalog/test_bad_disks.py`. The model in `tests/support/catalog/model.py` got disks that fill and hang, for `test_nor_is_one_lost_while_disks_also_fill_and_hang`.

**Cost.** The catalog stays closed while the only disk with a write is unusable. A replica does not found with under 64 MB free. Each survey makes one more synced write.

**Scripts.** `full_disk_counts_as_empty`, `full_disks_are_called_lost`

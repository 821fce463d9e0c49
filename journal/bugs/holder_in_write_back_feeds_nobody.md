# A copy in write-back fed nobody

**Found by** an independent test of the bytes on the disks, by a model.

**How it showed.** A start failed with `origin_changed` while a server ran on a verified copy that a slow disk was still writing.

**Cause.** Only listed copies counted as sources.

**Fix.** `CatalogState.stopgaps` names the machines that have every file in an unlisted copy. They feed a fetch if no source can, and a start is not hopeless while there is one.

**Test.** `test_a_copy_in_write_back_feeds_a_start_once_the_origin_has_lost_it` in `tests/unit/policy/test_unlisted_copies.py`.

**Cost.** None that is known. Custody and evictions still rely on no such copy.

# The own origin confirmed an upload that had missed its disk

**Found by** a model that tested the connectors. Script: `origin_confirms_parts_after_failed_sync`.

**How it showed.** The disk refused writes for a second during a large upload. The publish succeeded, and some megabytes were missing once the page cache was dropped.

**Cause.** All parts share one descriptor, and Linux reports a failed write-back on it once. Only that part was sent again, and the later syncs succeeded.

**Fix.** A failed sync spoils the whole draft, under a lock, and the upload is then unknown, so the publisher sends the file again. A link whose folder could not be synced is removed, so that the next try makes it anew.

**Test.** `test_a_file_is_sent_again_whole_after_the_sync_of_one_part_has_failed` and `test_a_link_whose_sync_has_failed_is_made_anew` in `tests/contract/origin/test_disk_faults.py`.

**Cost.** The parts of one upload are synced one at a time.

# One failed move from memory kept an idle disk from all starts

**Found by** an independent test of starts from memory, by a model, before their release.

**How it showed.** The file system was full for 5 s, just as the server of a copy in memory stopped. Later starts there failed with `no_disk_space`, although nothing was pinned.

**Cause.** The move was booked as the removal of the backing, so its failure made that folder count as one that cannot be deleted, for ten minutes.

**Fix.** The move is booked under a name of its own. Only its next try waits that long, and a start can evict the copy meanwhile.

**Test.** `test_a_move_that_fails_keeps_no_start_from_the_disk_and_is_tried_again` in `tests/unit/policy/test_memory_first.py`.

**Scripts.** `failed_move_locks_the_disk_for_ten_minutes`

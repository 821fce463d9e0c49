# The test of pages that were only moved did not keep them in memory

**Found by** a full run of the tests of 0.9.0, in which `test_a_page_that_was_only_moved_before_the_lock_is_proved_again[ext4]` failed once.

**How it showed.** `PageLock.take` locked nothing.

**Cause.** The test had the pages reclaimed and read them in again, and then nothing held them. The kernel may reclaim, split or move such pages at any moment. `take` then rightly refuses, and the start waits for the disk. The failure did not repeat in 60 runs on a loaded host, so the cause is not confirmed. In a full run the kernel reclaimed no page but moved 1.6 million, which points to compaction.

**Fix.** The test now holds a reference to each page until the lock is taken, and lets go before it rots the disk and presses on the memory. Its assertions are the same.

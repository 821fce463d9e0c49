# A warm start could read rot on a host that lets compaction move locked pages

**Found by** the project's own test on a real disk, which release 0.7.0 marked as expected to fail.

**How it showed.** A locked page that the kernel had unmapped could be reclaimed in the 20 ms before it was locked again.

**Cause.** The shield relied on `vm.compact_unevictable_allowed = 0`, which is not the kernel's default, and the agent never looked at it.

**Fix.** Each lock now reads that setting. Where it is not 0, the lock also holds a reference to each page, and a start waits for the read if that cannot be had. See [Who is shielded](../who-is-shielded.md).

**Test.** `test_a_page_that_the_kernel_splits_is_never_read_from_the_disk` and the test after it, in `tests/contract/agent/test_page_locks.py`.

**Cost.** On such a host, a root agent's warm start takes 30 to 100 ms more for each GB. An ordinary user's waits for the read.

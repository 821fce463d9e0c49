# One page that left the cache during a fetch had its whole file hashed again

**Found by** a model that timed single cold starts.

**How it showed.** On a busy host, three of four files of 1 GB had each lost 1 MiB by the end of their fetch, and the pin then took 0.5 s in place of 0.01 s. We did not find out why the kernel had dropped those pages.

**Cause.** Mapping a fetched file brought the missing page in from the disk, and any such read ends the proof of that whole file.

**Fix.** Only the blocks that are wholly in the cache are mapped. The others stay holes, which the pin hashes. Looking costs about 1 ms a GB. A file that has lost over a tenth is hashed whole, as before.

**Test.** `test_a_block_that_left_the_cache_during_its_fetch_is_read_and_the_others_are_not` in `tests/contract/agent/test_residency.py`, which also rots that block.

# A start that joined a fetch read rot from before its request

**Found by** an independent test of copies, by a model. Script: `start_during_a_warming_reads_older_rot`.

**How it showed.** A block rotted beneath the page cache while its copy was being warmed. A start came 2 s later, and its server read the block with `O_DIRECT`. It stayed `running`.

**Cause.** The end of a fetch counted as a read of the whole disk, however long ago each block had been written.

**Fix.** A file has two times: when it was last read from the disk, and since when each block has been written or read. Only the first ends a start's shield. The second lets a reader that cannot be shielded go ahead. [The decision](../writes-are-no-reads.md) has the options and the cost.

**Test.** `test_a_server_is_shielded_from_what_a_fetch_wrote_and_waits_for_no_read` and the two after it in `tests/unit/policy/agent/test_shielding.py`.

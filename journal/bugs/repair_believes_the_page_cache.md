# A repair mended nothing while another program mapped the file

**Found by** an independent test of the core, by a model.

**How it showed.** A start's read of the disk found rot. The repair ended in 14 ms, and the server then read the same rot directly.

**Cause.** A repair drops the file's pages and keeps the chunks that hash right. Mapped pages cannot be dropped, so it hashed sound pages over a rotten block, wrote nothing, and counted the disk as written.

**Fix.** Every page that is still in the cache after the drop is written again. So whatever a repair or a resumed fetch keeps has either come from the disk, or reaches it with the flush.

**Test.** `test_pages_that_another_program_maps_are_written_over_the_rot_that_they_would_hide_from_a_repair` in `tests/contract/agent/test_page_locks.py`.

**Cost.** A repair writes as much as other programs have mapped.

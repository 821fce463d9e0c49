# The disk cap was passed, or counted wrongly

**Found by** a model that tried the journal's limits and earlier leads. Scripts: `slow_freeing_passes_the_cap`, `files_of_others_pass_the_cap`, `foreign_links_count_many_times`, `cap_stays_above_a_smaller_disk`.

**How it showed.** A disk that freed slowly held 151 MB under a cap of 100 MB. Others' files counted only from the next start, and then once for each link. A smaller disk did not lower the cap.

**Cause.** Freeing went by the clock alone. Only a survey counted foreign files, by their names. The cap could only rise.

**Fix.** If freeing the head start takes over three quarters of a second, everything is freed before the fetch. Foreign files are measured every 10 s, by inode and by blocks. The cap follows another file system down.

**Test.** The last two tests of `tests/contract/agent/test_unusual_disks.py`, `test_a_file_of_others_counts_once_however_many_names_it_has` in `tests/unit/policy/agent/test_background_reads.py`, and `test_the_cap_follows_a_smaller_disk_that_is_mounted_later` in `tests/contract/agent/test_changing_machines.py`.

**Second fix.** A disk whose freeing slowed down only after the head start still passed the cap. The bytes that are freed are now counted against those that fetches write, and a write that would overtake the freeing does it itself first.
The last two tests of `tests/contract/agent/test_reclaiming.py` and `test_a_fetch_takes_its_blocks_before_it_writes_them` in `tests/contract/transfer/test_blocks.py` show that.
Each was seen to fail with its part of the fix undone. The last one at first passed when the blocks were taken only after the write, so it now checks the order.

**Cost.** A listing every 10 s. A fetch waits for a disk that frees slowly.

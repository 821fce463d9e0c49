# Rot beneath sound pages reached a server

**Found by** a model that tried the limits that the journal admitted. Script: `resident_copy_on_rotten_disk`, also with `--direct`.

**How it showed.** A copy rotted on the disk while its pages were in memory. A later server read wrong bytes once the pages were reclaimed, or by direct I/O, and stayed `running`.

**Cause.** The checks before a pin and a launch go through the page cache, and say nothing of the disk.

**Fix.** Each start now has its files read from the disk itself, unless they were fetched or read from there since the start came to the machine.
For a copy of up to 256 MiB that comes before the pin, and a repair saves the start. A larger one is read while its server loads, and the start is not `running` until that has passed.
A Pod cannot be held back, so it is evicted afterwards. The `checksum` runtime checks what it reads, and is left out.
Locking the pages was not chosen: it needs a privilege that the unit lacks, and does nothing for direct readers.
A first version read every copy behind the launch. It stopped the script's server before it had begun, where a repair would have let it run.

**Tests.** `tests/unit/policy/agent/test_last_check.py`, from `test_a_server_on_sound_pages_over_a_rotten_disk_is_never_offered` on, and `test_rot_beneath_sound_pages_is_found_for_a_server_that_does_not_check_what_it_reads` in `tests/system/agent/test_real_memory.py`. Those of the first file fail if the read behind the launch, or the one before a small copy's pin, is taken out.

**Since 0.7.0** the pages are locked and the start does not wait: see [warm-starts](../warm-starts.md).

**Cost in 0.6.0.** One read of the disk for each start on a cached copy, shared by starts that come together. A server that loads faster than the disk reads, and any `pin` start, is `running` that much later.

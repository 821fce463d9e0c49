# `verify` passed a rotten copy that moved from memory to the disk meanwhile

**Found by** an independent test of starts from memory, by a model, before their release.

**How it showed.** The copy's server stopped while `verify` read its backing, and the command reported it as sound.

**Cause.** The backing had become the copy, so `verify` dropped it as gone, and kept its verdict on the files in memory.

**Fix.** It takes that verdict back, and reads the copy in its new place.

**Test.** `test_a_verify_that_the_move_overtakes_still_reads_the_disk` in `tests/unit/policy/test_memory_first.py`.

**Scripts.** `verify_passes_a_rotten_copy_that_moves`

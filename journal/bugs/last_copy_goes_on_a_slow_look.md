# A far site evicted a last copy 18 s after the origin's loss

**Found by** an independent test of copies and custody, by a model.

**How it showed.** A look at 500 files took 19 s, and a file was deleted just after it had been seen.

**Cause.** A confirmation counted for 10 s from the end of the look.

**Fix.** It counts for 9 s from when the files were seen, including the time that another site's word has spent on its way. A slow look ends with a quick pass over all files, and fails if even that takes over 5 s.

**Test.** `test_a_slow_look_finds_what_was_lost_behind_it` in `tests/contract/origin/test_old_evidence.py`.

**Cost.** A few listings, or one more request a file, after a look of over 2.5 s. An origin too slow for that pass keeps the copy on the disk.

**Scripts.** `last_copy_goes_on_a_slow_look`

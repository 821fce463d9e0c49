# A note of the quorum could be written after its member had stopped

**Found by.** An independent test of the whole suite on a loaded host, by a model.

**How it showed.** `test_a_write_survives_on_the_only_good_disk[roll_back]` failed once, because the file `quorum` reappeared on a disk that had been wiped.

**Cause.** Cancelling the task did not stop its thread. In the product, the same late write could undo the removal that keeps a damaged copy from being resumed. That was read, and not seen.

**Fix.** The task outlasts its write, and the supervisor waits for the task before it goes on.

**Test.** `test_a_member_does_not_end_while_its_note_is_being_written`.

**Cost.** None that is known.

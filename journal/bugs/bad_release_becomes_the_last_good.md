# A rollback could end on a release that was bad too

**Found by** a model that read the rollbacks of 0.5.0.

**How it showed.** A release served for a few seconds, and the next was asked for and rolled back to it. It then crashed for good, and the sound one before it was forgotten.

**Cause.** A new release dropped `previous`, and a halted deployment was never judged again.

**Fix.** `previous` lasts until the good release has been steady, across releases and a halt. A halted deployment whose release keeps ending goes back once more, by the same rules.

**Test.** `test_a_release_that_had_yet_to_show_that_it_is_bad_is_not_the_last_resort` in `tests/unit/policy/scheduler/test_room_of_rolls.py`.

**Cost.** None. Only two earlier releases are remembered.

**Scripts.** None.

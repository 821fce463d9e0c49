# `explain` named no cause for a wait on the read of a victim

**Found by** a benchmark of prestarts, by a model.

**How it showed.** On a lone full machine, a fetch of 150 MB at 25 MB/s took 9 s instead of 6, and `explain` listed nothing that had held it up.

**Cause.** The victim was a last copy, so it was first read at the origin. That read counts as the start's progress, and only a lack of progress was recorded.

**Fix.** The wait is recorded as a delay with the cause `last_copy`, from when the machine was last at work on the start itself.

**Test.** `test_a_wait_for_room_is_named_although_the_read_that_it_waits_for_gets_on` in `tests/unit/policy/scheduler/test_wait_record.py`.

**Cost.** A few commits for each start that waits so. The wait itself stays, since it is what keeps a last copy safe.

# A broken group lost its spare machine during its drain

**Found by.** An independent test of the fixes for room, by a model.

**How it showed.** The group was stopped because its survivors and a free machine would hold a replacement. A lower priority took that machine, and the group stayed down.

**Cause.** Only the stopping members' GPUs were kept.

**Fix.** The free machines that the stop counts on are claimed with it.

**Test.** `test_a_group_that_is_stopped_for_room_keeps_the_free_machine_that_it_counts_on`.

**Cost.** None that is known.

# A group that was cut off whole was killed as the cut healed

**Found by.** An independent test of the scheduler, by a model.

**How it showed.** Its machines came back one after the other, and its first server ended at once.

**Cause.** With only some members silent, it was declared failed, which has no drain.

**Fix.** That of [silent_member_ends_a_serving_group](silent_member_ends_a_serving_group.md).

**Test.** `test_a_group_with_a_silent_member_gets_its_drain_and_is_replaced_first_if_there_is_room`.

**Cost.** None that is known.

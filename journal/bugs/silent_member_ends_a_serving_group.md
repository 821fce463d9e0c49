# A serving group was ended with no drain when one member's agent was away

**Found by.** An independent test of the record of calls under faults, by a model.

**How it showed.** All its servers ran on, but rank 0 got SIGTERM as it left the endpoints, before any replacement served.

**Cause.** The group was declared failed as soon as a replacement would fit, even on free GPUs, and a failed group has no drain.

**Fix.** It is stopped as any replica is, with its drain, and only once it has been replaced or if its GPUs are needed for that.

**Test.** `test_a_group_with_a_silent_member_gets_its_drain_and_is_replaced_first_if_there_is_room`.

**Cost.** Where there is room, every member of the replacement may need a fetch. Where there is none, the replacement waits for the drain.

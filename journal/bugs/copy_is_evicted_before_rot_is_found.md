# A copy was evicted for a start whose other victim then proved rotten at the origin

**Found by** reading the code, by a model.

**How it showed.** One victim went, the whole read of the other found rot, and the start failed with `no_disk_space`.

**Cause.** Victims waited only for each other's quick look, so that no confirmation would lapse.

**Fix.** No victim goes until each that rests on the origin has been confirmed once during the wait. From then on they go as their confirmations come, so [many small victims](many_small_victims_are_never_all_confirmed.md) still cannot hold a start up for ever. A lowered cap waits for nothing, since no eviction is in vain there.

**Tried and dropped.** Holding all victims until all are confirmed at once, for up to five minutes. Ten small victims then took those five minutes.

**Test.** `test_a_marked_copy_stays_if_the_read_of_the_other_victim_finds_rot` and the test after it, in `tests/unit/policy/agent/test_last_copies.py`. `test_victims_that_are_confirmed_one_after_another_all_go` now allows two answers for each victim, and needs 16 for its ten.

**Cost.** A victim whose confirmation has lapsed is asked about again. That is a look while its read still counts, and a second read otherwise.

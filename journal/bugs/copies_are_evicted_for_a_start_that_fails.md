# A copy was evicted for a start that could not get enough room

**Found by** an independent test of the bytes on the disks, by a model.

**How it showed.** The machine evicted one copy, found that the origin had lost the other, and failed the start.

**Cause.** Copies that may go at once did so while other victims awaited their confirmation.

**Fix.** They now wait until the origin has shown, by its quick look, that it has the files of the victims that rest on it. They do not wait for the whole read, since they would meanwhile be given the custody that other machines shed. So rot that only this read finds still costs them.

**Test.** `test_no_copy_goes_for_a_start_that_also_needs_the_room_of_one_that_the_origin_has_lost` in `tests/unit/policy/test_order_of_eviction.py`.

**Cost.** None that was measured.

# A large rescue took every receiver, and other last copies missed their deadline

**Found by** an independent test of copies and custody, by a model.

**How it showed.** While one large last copy was being rescued, no other left a draining machine.

**Cause.** A machine that received any rescue was closed to all others, even if it was making a second or third copy.

**Fix.** A rescue withholds one receiver at most from another version's first copy, and none once it is safe itself. A version of under half its size shares that receiver and the holder's link too, unless only the large one is known to be lost at the origin.

**Test.** `test_a_large_rescue_leaves_a_receiver_for_another_last_copy` in `tests/unit/policy/test_custody.py`.

**Cost.** The large rescue is later by the time of the small ones that share its links.

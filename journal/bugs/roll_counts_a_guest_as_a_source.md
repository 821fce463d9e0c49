# A roll stopped the only replica because a guest had the lost version

**Found by** an independent test of the scheduler's latest fixes, by a model. Script: `roll_counts_a_guest_as_a_source`.

**How it showed.** The replica was stopped seven times in 90 s for a version that nobody could supply.

**Cause.** [An earlier fix](wait_fails_for_a_roll_that_another_site_feeds.md) took any site that lists a copy for a source. A guest feeds nobody, and a trusted site's list can be out of date or wrong.

**Fix.** That part was undone. No replica is stopped on another site's word.

**Test.** `tests/unit/policy/scheduler/test_supply.py`.

**Cost.** Where no disk has room for both versions, a roll that only another site could feed does not begin.

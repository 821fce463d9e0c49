# Starts in different sites got the same id

**Found by** an independent test of sites, by a model. Script: `starts_of_two_sites_share_an_id`.

**How it showed.** 64 starts in four sites had 56 ids.

**Cause.** An id is a millisecond, an epoch and a count, and young sites count alike.

**Fix.** Each site begins its epochs and its count at a 32-bit checksum of its name. The form of an id is unchanged.

**Test.** `test_sites_that_count_alike_make_different_ids` in `tests/unit/policy/sites/test_splitting.py`.

**Cost.** Two starts of the same millisecond in different sites still share an id once in four billion times.

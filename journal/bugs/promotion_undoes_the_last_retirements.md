# A promotion after the loss of the catalog undid retirements in silence

**Found by** a model that tested promotions.

**How it showed.** What was retired in the last 5 s, or while the mirror was away, came back.

**Cause.** Only the leader copied its list to the mirror, on a timer.

**Fix.** The list goes to the mirrors before the acknowledgement. For a mirror that was away, [the promotion is refused](../what-no-restore-can-know.md#a-mirror-that-was-away) until it is forced.

**Test.** `a_mirror_has_a_retirement_once_that_is_acknowledged` and `a_restored_catalog_says_what_a_promotion_may_undo` in `tests/support/simulation/store_stories.py`.

**Cost.** Up to a second for a slow mirror.

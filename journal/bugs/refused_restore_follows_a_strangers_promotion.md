# A refused restore made a cluster follow its neighbour's promotion

**Found by** a model that reviewed promotions.

**How it showed.** A live cluster was given the backup of a neighbour on the same origin. It refused that, but took the neighbour's promoted mirror for its own origin.

**Cause.** The restore followed the mirrors in the backup's list before it checked whose the backup was.

**Fix.** Only the recovery, which comes after that check, asks mirrors.

**Test.** `a_refused_restore_follows_no_strangers_promotion` in `tests/support/simulation/store_stories.py`.

**Cost.** None.

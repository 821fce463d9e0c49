# A restore beside the old origin started what had been retired at the new one

**Found by** a model that tested promotions.

**How it showed.** With the promoted mirror away, a restore or a takeover on new hosts read only the old origin's list, and started at once. A takeover never learned of the retirement at all.

**Cause.** The wait for silent mirrors came after the end of the wait for facts, and a predecessor had no say in the versions of its backup.

**Fix.** A restore that knows of any mirror awaits its facts until all have answered. A takeover that finds a promotion takes its predecessor's retirements from the new origin.

**Test.** `a_restore_beside_the_old_origin_starts_nothing_retired` and `nor_does_a_takeover_beside_the_old_origin` in `tests/support/simulation/store_stories.py`.

**Cost.** With a mirror away, a restored site starts nothing until that is back or removed.

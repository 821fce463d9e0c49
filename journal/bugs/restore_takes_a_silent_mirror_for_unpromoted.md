# A restore took a silent mirror for one that was never promoted

**Found by** a model that tested promotions.

**How it showed.** Controllers on new folders were restored beside the old origin while the new one was away. A name that had been saved since the promotion took other bytes.

**Cause.** The look for a promotion's mark did not tell silence from an answer with no mark.

**Fix.** A recovery ends only once every mirror has answered or has been removed. The catalog's header keeps that wait through restarts, and nothing outside a recovery waits. Guests and drills do not wait. A rule for saves alone would have needed a new stored field, or else would have made every later restart wait too.

**Test.** The stories `a_restore_beside_the_old_origin_waits_for_the_new_one` and `a_restore_ends_once_a_silent_mirror_is_removed` in `tests/support/simulation/store_stories.py`.

**Cost.** After a restore or an accepted loss with a mirror away, all that waits for the recovery waits for that mirror, such as saves, lists of versions, named tokens, the site's votes on names and scheduled backups. Starts with the cluster's own tokens do not, so a version that was retired at the new origin can start until that is back.

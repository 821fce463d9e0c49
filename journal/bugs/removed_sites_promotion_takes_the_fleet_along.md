# A removed site's promotion takes the fleet along

- **Found by:** an independent test of mirrors, by a model.
- **How it showed:** a removed site promoted the mirror that it shared with the fleet. The fleet gave up its healthy origin, and a version that only that had stopped starting.
- **Cause:** the mark did not say whose it was.
- **Fix:** it names the cluster, the fleet, the site and the vote. Nobody follows a stranger's mark, and nobody deletes in a mirror that has one.
- **Test:** `a_removed_sites_promotion_is_its_own` and the two stories after it, in `tests/support/simulation/promotion_stories.py`.

# A version that is saved during a promotion lies only in the old origin

- **Found by:** an independent test of mirrors, by a model.
- **How it showed:** one site's way to the origin hung, and it promoted the mirror with no `--force`. Another site saved a version meanwhile. Both succeeded, and a start failed with `origin_changed`.
- **Cause:** nothing stopped saves between the count of what the mirror lacks and the mark.
- **Fix:** a majority [votes](../voted-promotions.md), which stops saves, and the count is then completed with the voters' names. A save's commit states its epoch.
- **Test:** `a_save_after_the_first_count_is_counted` and the three stories after it, in `tests/support/simulation/promotion_stories.py`, and the simulation `--elections`.

# A stop of a lost start of `anywhere` stopped nothing

**Found by** an independent test of earlier leads, by a model. Script: `stop_of_a_lost_anywhere_start_stops_nothing`.

**How it showed.** A site was removed and joined again. A stop of its starts succeeded at the site that had been asked, and their servers ran on.

**Cause.** The starts had ended as `lost` there, and nothing was passed on for an ended start.

**Fix.** The stop is recorded in that site's `Dealings`, and delivered as soon as the site is in the fleet, also if it joins only later.

**Test.** `a_lost_start_is_stopped_once_its_site_has_joined_again` in `tests/simulation/test_asking_stories.py`.

**Cost.** The latest 20,000 such stops are kept for each site.

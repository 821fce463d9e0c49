# A site that joined again made another import live versions as purged

**Found by** an independent test of earlier leads, by a model. Script: `rejoined_site_spreads_its_purge`.

**How it showed.** A removed site purged two versions for itself and joined again. A third site imported them from it while the origin stalled, and took them as purged for good.

**Cause.** A site answered a search with its own `retired` and `purged`, whether or not the fleet had ruled so.

**Fix.** Only a ruling speaks for the fleet, in searches and in lists. See [the other half](rejoined_site_retires_for_others.md).

**Test.** `what_a_removed_site_withdraws_stays_its_own` in `tests/simulation/test_fleet_stories.py`.

**Cost.** None.

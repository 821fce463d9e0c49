# What a removed site retired for itself was retired elsewhere once it had joined again

**Found by** an independent test of sites, by a model. Script: `rejoined_site_retires_for_others`.

**How it showed.** A removed site retired a version that another was serving, and joined again. A third site then refused to start it.

**Cause.** The index of rulings counted every retired version as a ruling, so that a founder's earlier retirements would spread.

**Fix.** Those rulings are now written at a join, by `sites/newcomers.py`. A founder declares all its retirements. Any other cluster declares only those of versions that no other cluster has saved and that were never the fleet's, or whose files are gone.

**Test.** `what_a_removed_site_withdraws_stays_its_own` in `tests/simulation/test_fleet_stories.py`.

**Cost.** A join lists the origin's versions once, if the cluster has retired any on its own. Rulings that 0.7.0 has already spread stay.

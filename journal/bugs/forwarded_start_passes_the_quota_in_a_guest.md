# A team passed its quota by naming a guest with `--site`

**Found by** an independent test of teams, by a model. Script: `forwarded_start_passes_the_quota_in_a_guest`.

**How it showed.** A team with a quota of 1 GPU ran on 8 in a guest.

**Cause.** A guest had no records of teams, and only offers for `anywhere` were held to the quota.

**Fix.** A guest is given the teams that a forwarded call or a share concerns, and asks every few seconds for those that it has and those that its names could belong to. Its own scheduler then keeps the quota, also for deployments. A removal lifts the quotas.

**Test.** `test_a_forwarded_start_keeps_to_its_teams_quota_in_a_guest` in `tests/system/api/test_teams_elsewhere.py`, and `a_guest_keeps_to_the_latest_quota_of_each_team_whose_work_it_has` in `tests/simulation/test_asking_stories.py`.

**Cost.** A guest can learn the quota of any team whose name it knows. Its quota now counts the work of all sites together.

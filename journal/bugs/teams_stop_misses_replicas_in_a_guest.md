# A team's stop by version stopped nothing in a guest

**Found by** an independent test of teams, by a model. Script: `teams_stop_misses_replicas_in_a_guest`.

**How it showed.** The stop exited with 0, and two replicas that an admin had started of the team's version ran on.

**Cause.** The guest's scheduler knew no teams, so it took those starts for nobody's.

**Fix.** A guest records the teams whose work it has, before it plays a forwarded call.

**Test.** `a_guest_keeps_to_the_latest_quota_of_each_team_whose_work_it_has` in `tests/simulation/test_asking_stories.py`.

**Cost.** One commit for each team that is new to the guest.

# A small deployment was never rolled back

**Found by** a model that tested deployments.

**How it showed.** Two replicas of a release that dies on its first request ended, and so did every replacement. After 90 s none served, and nothing was rolled back.

**Cause.** After a roll only servers that had run for 3 s counted. Under traffic the replacements die sooner, so with one or two replicas the count never reached three.

**Fix.** Once one server has crashed, the failures of its replacements count with it, whether they die when ready or while loading. A release whose servers have all just crashed is not taken for the last good one, and no rollback goes to a release that neither runs nor can be placed.

**Test.** `test_a_release_that_dies_under_traffic_is_rolled_back`, `test_a_release_whose_servers_have_just_ended_is_not_taken_for_the_last_good_one`, `test_no_rollback_goes_to_a_release_whose_runtime_is_gone` in `tests/policy/scheduler/test_small_deployments.py`. The simulation in `tests/simulation/small_rolls.py` also finds it in the earlier code.

**Cost.** None known.

**Scripts.** `small_deployment_never_rolls_back`

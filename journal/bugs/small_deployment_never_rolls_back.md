# A small deployment was never rolled back

**Found by** a model that tested deployments.

**How it showed.** Two replicas of a release that dies on its first request ended, and so did every replacement. After 90 s none served, and nothing was rolled back.

**Cause.** After a roll only servers that had run for 3 s counted. Under traffic the replacements die sooner, so with one or two replicas the count never reached three.

**Fix.** Once one server has crashed, the failures of its replacements count with it, whether they die when ready or while loading. No rollback goes to a release that neither runs nor can be placed.

**Test.** `test_a_release_that_dies_under_traffic_is_rolled_back`, `test_only_a_release_that_keeps_dying_loses_its_place_as_the_last_good_one`, `test_no_rollback_goes_to_a_release_whose_runtime_is_gone` in `tests/unit/policy/scheduler/test_small_deployments.py`. The simulation in `tests/support/simulation/small_rolls.py` also finds it in the earlier code.

**Cost.** Its first form caused `one_crash_forgets_the_good_release` and `broken_machine_undoes_a_finished_roll`.

**Scripts.** `small_deployment_never_rolls_back`

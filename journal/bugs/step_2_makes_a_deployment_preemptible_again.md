# Setting a deployment again made it preemptible again

**Found by** an independent test of restores, by a model.

**How it showed.** It had ceased to be preemptible since the backup. After its version and count were set again, another start stopped both its servers.

**Cause.** The write confirmed the backup's `preemptible` and priority.

**Fix.** Both come with the machines' [wish](../deployments-identity-and-wishes.md). Where no machine has one, as with agents of 0.7.0, the backup's still apply.

**Test.** `test_setting_it_again_makes_it_no_more_preemptible_and_its_release_no_more_retirable` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** None.

**Scripts.** `step_2_makes_a_deployment_preemptible_again`.

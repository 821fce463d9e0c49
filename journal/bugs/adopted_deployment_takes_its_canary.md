# A deployment that the backup lacked took its canary's release

**Found by** an independent test of restores, by a model.

**How it showed.** After a restore, a deployment of two v1 replicas and a v2 canary had v2 as its release. Its canary could not be set again, and a count moved all three to v2.

**Cause.** The record was made up from the first replica that was adopted.

**Fix.** It is copied from the [wish](../deployments-identity-and-wishes.md) that the machines keep. With no wish, two releases make it stale, and a canary that is set again runs beside the release that most other replicas have.

**Test.** `test_a_canary_that_is_set_again_runs_beside_todays_release` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** See [the design](../deployments-identity-and-wishes.md#costs).

**Scripts.** `adopted_deployment_takes_its_canary`.

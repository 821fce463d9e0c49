# Setting a canary again revived the backup's release

**Found by** an independent test of restores, by a model.

**How it showed.** Three replicas served v2 beside a canary of v3, and the backup had v1. Repeating the canary replaced the three with v1.

**Cause.** The new release inherited the backup's good release.

**Fix.** The good release comes with the machines' [wish](../deployments-identity-and-wishes.md). A stale record with no wish takes it from the replicas that run.

**Test.** `test_a_canary_that_is_set_again_runs_beside_todays_release` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** See [the design](../deployments-identity-and-wishes.md#costs).

**Scripts.** `canary_set_again_revives_the_backups_release`.

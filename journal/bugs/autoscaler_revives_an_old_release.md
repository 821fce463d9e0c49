# After a restore, an autoscaler's count brought the backup's release back

**Found by** an independent test of restores, by a model.

**How it showed.** Three replicas served v2, and the backup had v1. The example autoscaler sent its count, and all went to v1.

**Cause.** Any write confirmed all that the backup said.

**Fix.** A write confirms only the fields that it names. The machines give back today's [wish](../deployments-identity-and-wishes.md), so the count applies to today's release. If none has it, the deployment can shrink but starts nothing until its version is set.

**Test.** `test_a_count_does_not_bring_the_backups_release_back` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** See [the design](../deployments-identity-and-wishes.md#costs).

**Scripts.** `autoscaler_revives_an_old_release`.

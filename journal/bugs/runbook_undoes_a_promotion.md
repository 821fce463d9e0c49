# The restore runbook's `scale` undid a promotion

**Found by** an independent test of restores, by a model.

**How it showed.** The backup was taken during a canary, which was then promoted. `scale --version v2 --replicas 4` moved three of four replicas back to v1.

**Cause.** The version equalled the backup's, so the write kept and confirmed the backup's canary.

**Fix.** The machines' [wish](../deployments-identity-and-wishes.md) has no canary. With no wish, more replicas on the release than its canary or halt allows make the record stale, and setting its version drops that canary or halt.

**Test.** `test_setting_the_version_again_undoes_no_promotion` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** See [the design](../deployments-identity-and-wishes.md#costs).

**Scripts.** `runbook_undoes_a_promotion`.

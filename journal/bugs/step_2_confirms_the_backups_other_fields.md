# The restore runbook's `scale` confirmed the backup's other fields, if the machine reported later

**Found by** an independent test of restores, by a model.

**How it showed.** v2 ran with 2 GPUs, and the backup had v1 with 1. `scale --version v2 --replicas 2` came while the agent was away. On its return, both servers were replaced with ones of 1 GPU.

**Cause.** A [wish](../deployments-identity-and-wishes.md) that came after the record was confirmed gave it only a count and limits.

**Fix.** If the named fields agree with the wish's release, the deployment rolls to that release, and takes the wish's `priority` and `preemptible` unless they were named.

**Test.** `test_a_version_that_is_set_before_its_machine_reports_confirms_no_other_field` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** Replicas that were started meanwhile with the backup's fields are replaced in a roll.

**What remains.** The backup's fields still stay if the write named another release than the wish has, or if either has a canary or a halt. The wish's history is not copied, so `rollback` lacks it.

**Scripts.** `step_2_confirms_the_backups_other_fields`.

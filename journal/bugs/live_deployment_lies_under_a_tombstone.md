# A live deployment kept its deleted namesake's id, and a later restore stopped its servers

**Found by** an independent test of restores, by a model. It came with the [ids](../deployments-identity-and-wishes.md), and was in no release.

**How it showed.** A deployment was deleted and made again after the backup. Its machine reported only after its version had been set again. A second restore then stopped its newer servers as a deleted deployment's.

**Cause.** A wish that came after the record was confirmed left it the lower of the two ids. That was the deleted one's, which the new tombstone covered.

**Fix.** The record always takes the wish's id.

**Test.** `test_a_namesake_whose_machine_reports_late_does_not_pass_for_the_deleted_one` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** None.

**What remains.** Replicas that were started on other machines before that report carry the deleted one's id. They all drain at once, and are replaced.

**Scripts.** `live_deployment_lies_under_a_tombstone`.

# A deployment whose machine reported late loaded its deleted namesake's adapter

**Found by** an independent test of restores, by a model.

**How it showed.** A deployment was deleted and made again after the backup, with another model. Its machine reported only after its version had been set again, and its servers then loaded the deleted one's adapter.

**Cause.** The record [kept the deleted one's id](live_deployment_lies_under_a_tombstone.md), so the backup's attachment did not count as older than it.

**Fix.** The record always takes the wish's id.

**Test.** `test_a_namesake_whose_machine_reports_late_does_not_pass_for_the_deleted_one` in `tests/simulation/scheduler/test_restored_wishes.py` checks the id.

**Cost.** None.

**Scripts.** `late_namesake_gets_the_deleted_ones_adapter`.

# After a restore, `retire` took the release that a deployment served

**Found by** an independent test of restores, by a model.

**How it showed.** The backup was from before a roll to v2, and an unforced `retire` of v2 succeeded.

**Cause.** The versions that a deployment needs were the backup's.

**Fix.** They are those of the machines' [wish](../deployments-identity-and-wishes.md).

**Test.** `test_setting_it_again_makes_it_no_more_preemptible_and_its_release_no_more_retirable` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** None.

**Scripts.** `retire_after_a_restore_takes_the_serving_release`.

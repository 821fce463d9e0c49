# Setting the version again revived the backup's halt

**Found by** an independent test of restores, by a model.

**How it showed.** The backup had v2 as halted, and a retry had served since. `scale --version v2` put all four replicas on v1.

**Cause.** As for [a promotion](runbook_undoes_a_promotion.md), the write confirmed the backup's halt.

**Fix.** The same as for the promotion.

**Test.** `test_setting_the_version_again_revives_no_halt` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** None.

**Scripts.** `step_2_revives_the_backups_halt`.

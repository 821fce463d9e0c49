# After a restore, a deployment with a canary replaced no replica

**Found by** an independent test of restores, by a model.

**How it showed.** A backup was restored at once. A server that was then killed was not replaced, and the reason said that the deployment had changed.

**Cause.** Any replica of the good release was taken as proof of a later change.

**Fix.** Only a release that the record cannot account for is such proof.

**Test.** `test_a_restored_canary_keeps_its_share_through_losses` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** None.

**Scripts.** `restored_canary_replaces_no_loss`.

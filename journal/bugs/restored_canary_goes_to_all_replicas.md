# After `accept-loss`, a canary of one got all the replicas

**Found by** an independent test of restores, by a model.

**How it showed.** After a power cut and `accept-loss`, all four replicas were started on the release of a canary of one.

**Cause.** A restored deployment's plan ignored its canary.

**Fix.** If none of its replicas is found, it follows the usual plan, and may halt. Otherwise each loss is replaced with the release that is short of its share.

**Test.** `test_a_restored_canary_keeps_its_share_through_losses` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** None.

**Scripts.** `restored_canary_goes_to_all_replicas`.

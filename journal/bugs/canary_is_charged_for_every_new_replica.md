# Beside a wide canary, replicas that fit the quota were refused

**Found by** an independent test of the scheduler, by a model.

**How it showed.** Replicas of 1 GPU were priced at the canary's 8.

**Cause.** The price of a further replica differed from what it was then charged.

**Fix.** Only the canary's share is priced at the wider release. A halted roll is still charged in full, since it may go on at any time.

**Test.** `tests/unit/policy/scheduler/test_quotas.py`.

**Cost.** None.

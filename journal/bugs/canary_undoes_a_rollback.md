# A canary during a rollback brought the bad release back

**Found by** an independent test of the core, by a model.

**How it showed.** Three of four replicas had gone back when a canary was set. They were replaced with the release that had been given up.

**Cause.** That release stayed the last good one until the rollback had finished.

**Fix.** The next release takes the target of the rollback as its good one, unless that is failing or fits no machine.

**Test.** `tests/unit/policy/scheduler/test_release_that_served.py`.

**Cost.** None.

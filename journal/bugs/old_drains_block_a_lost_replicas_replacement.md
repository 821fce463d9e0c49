# Old drains kept a lost replica from being replaced

**Found by** an independent test of the scheduler, by a model.

**How it showed.** Beside a canary, the count fell from eight to two with a drain of 600 s. A crashed replica was then not replaced.

**Cause.** With two releases present, every draining replica counted against the surge.

**Fix.** Up to the count, the replicas that a lower count has shed are left out. Their number is in the record, so a new leader knows it.

**Test.** `tests/unit/policy/scheduler/test_finding_room.py`.

**Cost.** None. A roll that also lowers the count still takes its surge only after those drains.

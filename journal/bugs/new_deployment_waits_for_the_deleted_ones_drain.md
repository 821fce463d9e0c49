# A new deployment started nothing while a deleted one of its name drained

**Found by** an independent test of the scheduler, by a model.

**How it showed.** Four replicas drained for 600 s after a deletion. A new deployment of that name had no replica and no reason after 40 s.

**Cause.** The draining replicas counted against the new one's surge.

**Fix.** A deletion marks its replicas as disowned, which takes them out of the index by deployment.

**Test.** `test_it_neither_waits_for_the_drains_nor_shortens_them` in `tests/unit/policy/scheduler/test_namesakes.py`.

**Cost.** None.

**Scripts.** `new_deployment_waits_for_the_deleted_ones_drain`.

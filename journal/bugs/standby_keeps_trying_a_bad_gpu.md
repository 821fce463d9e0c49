# Every standby was launched on the same bad GPU

**Found by** an independent test of replicas, by a model.

**How it showed.** Five standbys in a row failed on one GPU, beside six idle ones.

**Cause.** Standbys skipped the choice of the GPUs with the fewest failures.

**Fix.** They make that choice too, among the idle GPUs.

**Test.** `tests/unit/policy/scheduler/test_standbys.py`.

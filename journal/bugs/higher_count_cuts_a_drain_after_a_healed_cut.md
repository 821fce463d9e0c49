# A higher count cut a drain short after a healed cut

**Found by** an independent test of the core, by a model.

**How it showed.** A machine came back, and the surplus replica began its drain. A higher count then ended that, although the count had never fallen. The first script is lost, so the test reproduces this.

**Cause.** Every surplus replica was taken for one of a scale-down.

**Fix.** A deployment records in `shed` how many replicas a lower count has given up, and only so many drains can be cut short.

**Test.** `tests/unit/policy/scheduler/test_whole_drains.py`.

**Cost.** The higher count waits for the drain.

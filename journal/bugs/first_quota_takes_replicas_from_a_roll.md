# A first quota took away the replicas that a roll had just stopped

**Found by** an independent test of the scheduler, by a model.

**How it showed.** Four served before the roll, and two after it.

**Cause.** A deployment was granted only the replicas that were not stopping.

**Fix.** It is granted as many as it has come to run.

**Test.** `tests/unit/policy/scheduler/test_quotas.py`.

**Cost.** None.

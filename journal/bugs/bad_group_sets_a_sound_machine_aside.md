# A program that cannot run as a group got a sound machine set aside

**Found by** an independent test of the scheduler, by a model.

**How it showed.** A runtime ran well alone and exited in a group. After six such starts a sound machine took no work.

**Cause.** A single server counted as proof that the group works elsewhere.

**Fix.** The number of machines is part of what must work elsewhere.

**Test.** `tests/unit/policy/scheduler/test_blame.py`.

**Cost.** None. A member that exits first, for want of a broken peer, still gets the strike.

# A record on which the load failed stopped every scheduler

**Found by.** A model that read the code.

**How it showed.** It never did. With a failure put into the planner, every controller rebuilt its scheduler for ever, and none led.

**Cause.** Only the work on a record could be set aside, and not its loading.

**Fix.** A fresh load has no memory to blame, so its first failure sets the record aside. Two strikes, as for other defects, would cost two
rebuilds for each such record. Leaving the record out would let its GPUs be booked twice, so it stays in the state, and its machine or
version gets no new starts. Once it has changed or gone, the scheduler is rebuilt within ten minutes.

**Test.** `tests/unit/policy/scheduler/test_defects.py`.

**Cost.** That rebuild costs a change of leader. A failure in the catalog's own indexes, which the API shares, is still not set aside.

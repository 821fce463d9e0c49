# A wide replica was passed on the machine that emptied

**Found by** an independent test of the scheduler, by a model.

**How it showed.** It had reserved the other machine, on which nothing ended.

**Cause.** A reservation stayed for ten minutes where it was first made.

**Fix.** Each machine on which GPUs come free is weighed against the reserved one.

**Test.** `tests/unit/policy/scheduler/test_finding_room.py`.

**Cost.** None.

# A preempted replica was not replaced while it drained

**Found by** an independent test of the scheduler, by a model.

**How it showed.** Its deployment had no endpoint for 41 s, beside free GPUs.

**Cause.** It counted as a replica until it was stopped.

**Fix.** It ceases to count when it leaves the endpoints.

**Test.** `tests/unit/policy/scheduler/test_choice_of_losers.py`.

**Cost.** If the preemption is called off, the surplus is stopped again.

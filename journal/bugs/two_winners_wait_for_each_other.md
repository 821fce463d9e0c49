# Two winners waited for each other on idle GPUs

**Found by** an independent test of the scheduler, by a model.

**How it showed.** The lower of two that awaited the same GPUs ceased to be preemptible.

**Cause.** Neither gave up its booking for another winner.

**Fix.** The one of the lower priority does, or the later of equals.

**Test.** `tests/unit/policy/scheduler/test_choice_of_losers.py`.

**Cost.** None.

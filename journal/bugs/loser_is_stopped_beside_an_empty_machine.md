# A loser was stopped although a machine had long been empty

**Found by** an independent test of the scheduler, by a model.

**How it showed.** A machine came free 2 s into a drain of 30 s.

**Cause.** A winner looked for free GPUs only at the end, and only beside its copy.

**Fix.** It looks whenever GPUs come free, and moves if it would be ready there at most 5 s later.

**Test.** `tests/unit/policy/scheduler/test_choice_of_losers.py`.

**Cost.** Part of a fetch may be wasted.

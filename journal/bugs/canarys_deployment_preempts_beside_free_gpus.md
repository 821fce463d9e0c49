# Beside a canary, a higher count preempted although GPUs were free

**Found by** an independent test of the scheduler, by a model.

**How it showed.** Other work lost its only endpoint for 30 s.

**Cause.** Crowded machines were avoided in a first try, and that try could preempt.

**Fix.** All tries are first made without preemption. Only machines on which the release has failed repeatedly stay out of those.

**Test.** `tests/unit/policy/scheduler/test_choice_of_losers.py`.

**Cost.** None.

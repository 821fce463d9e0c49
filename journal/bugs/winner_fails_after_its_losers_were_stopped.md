# A winner failed as stalled once its losers had been stopped

**Found by** an independent test of the scheduler, by a model.

**How it showed.** One loser had a drain longer than `stall_timeout_s`, and another was slow to exit.

**Cause.** Only the drains of the losers that were left excused the wait.

**Fix.** The longest drain that it has waited for is remembered.

**Test.** `tests/unit/policy/scheduler/test_choice_of_losers.py`.

**Cost.** None.

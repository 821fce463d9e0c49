# Starts that could never fit were queued while the agents restarted

**Found by** an independent test of the controllers, by a model, in a change that was never released.

**How it showed.** Six starts of five GPUs were asked for while four machines of eight restarted. All were queued, and two stayed so with `no_capacity` after the machines were back.

**Cause.** The GPUs of starts that were queued already were subtracted as one sum, as if a start could span machines. Nothing ended such a start before the stall timeout.

**Fix.** Each queued start is fitted onto one machine. One that still has no room when the machines are no longer expected fails at once, with the reason for which it would have been refused.

**Test.** `test_starts_that_are_queued_one_by_one_must_each_fit_on_a_machine` and `test_a_start_fails_at_once_if_the_machines_are_back_with_no_room_for_it` in `tests/unit/policy/scheduler/test_mass_restarts.py`.

# A new leader failed a start that was making progress

**Found by** a model that tested the catalog.

**How it showed.** A start that had fetched for longer than `stall_timeout_s` was failed for no progress just after a change of leader.

**Cause.** Only a leader notes progress, so on a standby the time of the last progress stayed at the start's creation.

**Fix.** A new leader counts from the beginning of its term.

**Test.** `test_a_standby_that_takes_the_lead_gives_a_queued_start_its_full_time` in `tests/unit/policy/scheduler/test_awaited.py`.

**Cost.** Each change of leader gives a stalled start its full time again.

**Scripts.** `new_leader_fails_a_moving_start`

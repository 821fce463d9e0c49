# During an upgrade, a leader of 0.5.0 lifts a halt that is on trial

**Found by** a model that tested the fix of `two_machines_kill_ready_servers.md`, which caused it.

**How it showed.** That leader rolled the bad release out once more, and then halted it.

**Cause.** The record says `halted` only after the verdict, and 0.5.0 knows no trial.

**Fix.** None; it is still open, and was found too late for an attempt. The test is an expected failure.

**Test.** `test_a_shown_halt_outlasts_a_leader_that_drops_new_fields` in `tests/policy/scheduler/test_taking_the_blame.py`.

**Cost.** One more outage, midway through an upgrade.

**Scripts.** `old_leader_lifts_a_shown_halt`.

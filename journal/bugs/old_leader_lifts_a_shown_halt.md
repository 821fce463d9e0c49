# During an upgrade, a leader of 0.5.0 lifted a halt that was on trial

**Found by** a model that tested the fix of `two_machines_kill_ready_servers.md`, which caused it.

**How it showed.** That leader rolled the bad release out once more, and then halted it. Controllers of 0.5.0 did not show the halt either.

**Cause.** The record said `halted` only after the verdict, and 0.5.0 knows no trial.

**Fix.** The stored `halted` is set as soon as the halt shows. The code calls that field `shows_halt`, and a halt is final when it has no such trial. So whatever drops the trial leaves a final halt.

**Tried and dropped.** Making the good release the target during the trial, on paper only. Its failures, the surplus and the end of a roll would each have needed an exception for the trial's replica.

**Test.** `test_a_shown_halt_outlasts_a_leader_that_drops_new_fields` in `tests/policy/scheduler/test_taking_the_blame.py`.

**Cost.** A leader of 0.5.0 makes the halt final, as it would have by itself. It keeps the words about the trial in the `reason` until an upgraded one leads.

**Scripts.** `old_leader_lifts_a_shown_halt`, with one new controller and two of 0.5.0.

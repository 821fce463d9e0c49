# A trial said nothing of a lack of room, and lost freed GPUs to later starts

**Found by** a model that read the code, and by one that tested the clients.

**How it showed.** The count rose on a full fleet while a halt was on trial. The `reason` spoke only of the trial, and a later start took the GPU that came free.

**Cause.** Only a refusal of the target counted as waiting for room, and the target is not tried during a trial.

**Fix.** During a trial the good release's refusal counts instead. A halt that is on trial names it, and also a silent machine for which the trial waits.

**Test.** The three tests whose names begin with `test_a_halt_on_trial` in `tests/policy/scheduler/test_taking_the_blame.py`.

**Cost.** None known.

**Scripts.** `trial_hides_no_room`.

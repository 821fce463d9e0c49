# A trial kept idle GPUs from everybody else

**Found by** a model that tested the fix of `two_machines_kill_ready_servers.md`, which caused it.

**How it showed.** Other starts were refused although the good release served in full beside a free GPU.

**Cause.** The deployment claimed room for the release on trial, which it may not start.

**Fix.** While the good release takes over, it claims room only for that.

**Test.** `test_a_trial_leaves_idle_gpus_to_others` in `tests/policy/scheduler/test_taking_the_blame.py`.

**Cost.** A release that is cleared may have to wait for room.

**Scripts.** `trial_holds_idle_gpus`.

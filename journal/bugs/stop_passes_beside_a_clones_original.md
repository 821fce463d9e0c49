# `stop --wait` passed although a clone's original was heard

**Found by** the model that made every reboot leave its starts `lost`, as a doubt.

**Cause.** `may_still_run` is false after a reboot, or `stop --version --wait` would fail after each. It stayed so when the earlier boot called again, and so proved the reboot a clone.

**Fix.** It is true while the machine has such a rival. With the original silent, nothing tells the two apart, which is now a stated limit.

**Test.** `test_its_server_may_still_run_while_the_earlier_boot_keeps_calling` in `tests/unit/policy/scheduler/test_exact_clones.py`.

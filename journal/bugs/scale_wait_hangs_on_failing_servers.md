# `scale --wait` and `drain --wait` could wait for ever

**Found by** a model that tested deployments.

**How it showed.** After a typo in a runtime, `scale --wait` still waited after 36 failed servers. After a typo in a label, a drain never got the deployment's replica replaced.

**Cause.** `keeps_failing` was given only when no replica was healthy. Replicas on draining machines were counted among the old ones that keep the count.

**Fix.** `keeps_failing` is given after four rounds of failures in which no replica came up. The good release replaces replicas on draining machines too, and where `max_surge` or room allows none, they are stopped within `max_unavailable`.

**Test.** `test_new_servers_that_keep_failing_say_so_beside_healthy_old_ones`, `test_a_drain_ends_beside_a_release_that_cannot_be_placed` in `tests/unit/policy/scheduler/test_small_deployments.py`.

**Cost.** None known. A drain still waits while a loading release uses all of `max_surge`.

**Scripts.** `scale_wait_hangs_on_failing_servers`, `drain_hangs_beside_a_halted_roll`

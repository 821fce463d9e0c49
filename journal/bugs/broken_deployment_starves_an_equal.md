# A deployment that never started kept idle GPUs from an equal

**Found by.** An independent test of the fixes for room, by a model.

**How it showed.** A sound deployment waited for good beside eight free GPUs.

**Cause.** The fix of `failed_launch_gives_gpus_to_a_lower_priority` kept them however often the servers failed.

**Fix.** From the second round of failures, an equal priority may take them. That holds for groups too.

**Test.** `test_an_equal_gets_them_from_a_deployment_that_keeps_failing`.

**Cost.** None that is known.

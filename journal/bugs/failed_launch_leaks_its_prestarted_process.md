# A failed launch left its prestarted process on the GPUs

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** No port was free at the launch. The start failed, its process ran on, and the next start found no GPU.

**Cause.** The state machine forgets a prestarted process at its launch, and the launcher reported an exit without ending it.

**Fix.** The launcher kills the process, and reports the failure once that has gone.

**Test.** `test_a_launch_that_fails_ends_its_prestarted_process_first`.

**Cost.** None.

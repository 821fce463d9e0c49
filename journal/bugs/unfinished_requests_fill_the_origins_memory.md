# Unfinished headers filled the own origin's memory

**Found by** an independent test of the system's limits, by a model.

**How it showed.** 200 connections with no token made it grow by 1,235 MiB.

**Cause.** The standard library's handler takes 100 lines of 64 KiB before any token is looked at. A refused request's body was also discarded through a buffer of 2 MiB.

**Fix.** A request's line and headers have 32 KiB together, and more gets 431. A body is discarded 32 KiB at a time. The list of an upload's parts, which was read whole, has a limit too.

**Test.** `test_a_long_head_is_refused_before_it_ends` in `tests/contract/origin/test_bounds.py`.

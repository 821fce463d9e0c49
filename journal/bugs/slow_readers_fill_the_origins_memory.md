# Each slow reader cost the own origin 8 MiB

**Found by** an independent test of the system's limits, by a model.

**How it showed.** 300 slow readers made it grow by 2,432 MiB.

**Cause.** With TLS, each connection read a whole turn into a buffer of its own, and kept that until the reader had taken it. Each upload held 2 MiB in the same way.

**Fix.** Readers and uploads [borrow their buffers](../bounds-of-the-origin.md) from bounded pools, and get smaller ones as those run low.

**Test.** `test_readers_and_writers_that_stall_take_little_memory_and_hold_up_no_other` in `tests/contract/origin/test_bounds.py`.

# A start timed out while holders read the copy that it had to evict

**Found by** a model that tested the core. Script: `start_times_out_while_holders_read`.

**How it showed.** Three holders read steadily for longer than `stall_timeout_s`, and the start failed as `stalled`.

**Cause.** Only bytes from the origin counted as progress, and the holders' head start over the origin could be longer than the timeout.

**Fix.** The controller passes on how far the holders' reports say they have read, and the agent reports that as progress, also while the origin is away. The head start ends once no holder has been seen to read for 60 s.

**Test.** The first two tests of `tests/unit/agent/test_confirming.py`, and `test_an_evicting_machine_hears_how_far_the_holders_have_read` in `tests/system/origin/test_departures.py`.

**Cost.** A message a second for each such wait.

# A loop of short waits never learned of an outage

**Found by.** An independent test of the clients, by a model.

**How it showed.** `start` in a pipe still waited 150 s after the controllers had gone.

**Cause.** A wait counted only a try that began within it, and a try takes longer than the command's waits of 5 s. The fix for silent waits
had brought those.

**Fix.** A wait that follows one that timed out goes on with it.

**Test.** `tests/unit/client/test_tracker.py`.

**Cost.** None.

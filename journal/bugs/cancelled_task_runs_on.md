# A task that was cancelled could run on for ever

**Found by** a full run of the suite.

**How it showed.** The teardown of a test of the origin's audit hung once for 300 s. A controller's shutdown, or a time limit around a listing, could be lost in the same way. That hang did not repeat, so its cause is inferred.

**Cause.** In Python 3.11, `asyncio.wait_for` returns the result and drops the cancellation if both arrive in one turn of the loop. Each page of a listing was awaited so.

**Fix.** Every such wait uses `asyncio.timeout`, through `within`, and the linter bans `wait_for` in the source.

**Test.** `tests/unit/common/test_waiting.py`.

**Cost.** None.

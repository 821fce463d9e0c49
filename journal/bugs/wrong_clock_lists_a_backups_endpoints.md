# One wrong clock gave routers a backup's endpoints

**Found by.** An independent test of the core, by a model.

**How it showed.** Just after a restore, a controller whose clock was a minute ahead answered with an empty list for a deployment that was serving.

**Cause.** It timed the wait for the machines' reports by comparing its own time of day with the restoring controller's.

**Fix.** The leader ends the wait, and each controller bounds it by its own monotonic clock.

**Test.** `tests/unit/controller/api/test_unknown_endpoints.py`.

**Cost.** None.

# A repeated `rollback` of a canary went back two releases

**Found by** an independent test of the core, by a model.

**How it showed.** The second call came while the canary still served, and put all replicas on the release before the good one.

**Cause.** A rollback counted as under way only if its target was not the last good release.

**Fix.** It is under way while any replica of another release runs.

**Test.** `tests/unit/policy/scheduler/test_release_that_served.py`.

**Cost.** Once the canary has gone, a further `rollback` does go further back, as the manual now says. Use a key or `If-Match` for a repeat.

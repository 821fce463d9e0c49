# A slow commit shortened the drain before a replica stood by

**Found by** the seeded simulation of standbys, with seed 30.

**How it showed.** A replica could be killed as a standby 0.79 s after it had left the endpoints, with a drain period of 1 s.

**Cause.** The leader timed the drain from its decision, but routers learn of it only from the commit.

**Fix.** Such a drain is timed from its commit. One that ends in SIGTERM is timed as before, since its `stop_grace` follows.

**Test.** `test_a_slow_commit_does_not_shorten_the_drain_before_a_replica_stands_by` in `tests/unit/policy/scheduler/test_standbys.py`.

**Cost.** None.

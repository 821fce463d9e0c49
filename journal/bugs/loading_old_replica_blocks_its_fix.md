# An old replica that hung while loading kept out the release that should mend it

**Found by** a model that tested the fixes to deployments.

**How it showed.** Nothing served, and the roll waited for the hung replica's `ready_timeout`, whatever `max_unavailable` was.

**Cause.** The fix for lost replicas kept a loading replica of the good release when another release was set, and only serving replicas were stopped for room.

**Fix.** It is kept only if the new release can start beside it. Later in a roll, stand-ins that have yet to serve are the first to be stopped for room.

**Test.** `test_an_old_replica_that_hangs_while_loading_does_not_keep_the_next_release_out`, `test_a_stand_in_that_hangs_while_loading_gives_way_within_max_unavailable` in `tests/unit/policy/scheduler/test_small_deployments.py`.

**Cost.** None known.

**Scripts.** `loading_old_replica_blocks_its_fix`

# A deployment with a canary grew into another's reservation

**Found by.** An independent test of the fixes for room, by a model.

**How it showed.** Its three new replicas took the GPUs that an equal ahead of it had reserved.

**Cause.** The fix of `crashed_replica_is_held_back_for_good` took any deployment with old replicas for one that was replacing them.

**Fix.** Only a deployment that has had its whole count passes such a reservation.

**Test.** `test_a_higher_count_beside_a_canary_is_no_replacement`.

**Cost.** None that is known.

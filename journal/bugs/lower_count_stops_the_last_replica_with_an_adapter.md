# After a refused change, a lower count stopped the last replica with the adapter

**Found by.** An independent test of everyday commands, by a model.

**How it showed.** Every request for the name failed within a second.

**Cause.** The oldest replica both tried the new version and was kept. The handover waited for no failed load, and nothing remembered the refusal.

**Fix.** Replicas that still have the old version are stopped last. The refusal is recorded, so that none gives the old version up until the new has loaded somewhere, or is asked for again. A stop also waits its minute while the replicas that stay have only failed.

**Test.** `test_a_lower_count_keeps_the_replica_that_still_has_the_old_version` and `test_a_roll_waits_for_a_new_replica_to_try_again`.

**Cost.** None.

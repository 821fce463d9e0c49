# Raising the backup's count stopped running replicas

**Found by** an independent test of restores, by a model.

**How it showed.** The backup had 1 replica and the machines ran 4. The bridge raised the count from 1 to 2, and two servers were stopped when their machine reported.

**Cause.** The write's condition held for the backup's record, and its count then outranked the machine's.

**Fix.** After a restore, a conditional write that names no version and does not lower the count sets only a floor. That covers the waker and every other autoscaler too. Making the bridge wait instead would leave a deployment whose machines are all gone unable to grow.

**Test.** `test_a_count_that_was_raised_from_the_backups_stops_no_replica` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Scripts.** `bridge_lowers_the_count_after_a_restore`

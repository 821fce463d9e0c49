# A restore raised an adapter's count for good

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** An adapter was on one replica, whose machine reported late after a restore. It was on two from then on.

**Cause.** For a load with no wish, the count follows the servers that have it. That included the one that had been given it in the late one's place.

**Fix.** Only loads from before the restore count.

**Test.** `test_a_replica_that_stands_in_for_a_late_one_does_not_raise_the_count` in `tests/simulation/scheduler/test_restored_attachments.py`.

**Cost.** None.

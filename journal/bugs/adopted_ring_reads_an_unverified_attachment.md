# A server of 0.9.0 read rot in an adapter through its io_uring

**Found by** an independent test of this round's changes to servers, by a model.

**How it showed.** After the agent's upgrade, the hook ran before the disk had been verified, and the server read wrong bytes.

**Cause.** A keeper of 0.9.0 does not note a ring, and the agent took its silence to mean that there was none.

**Fix.** Every server that 0.9.0 launched counts as having a ring. The cost is that its hooks wait for the disk's read until it is replaced.

**Test.** `test_a_server_whose_keeper_would_not_tell_of_a_ring_counts_as_having_one` in `tests/contract/agent/test_direct_reads.py`.

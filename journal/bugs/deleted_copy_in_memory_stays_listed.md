# A copy in memory that was deleted under a Pod was not noticed

**Found by** an independent test of Pods, by a model.

**How it showed.** Another program cleared `/dev/shm`. The Pod ran on with an empty volume, and the copy stayed listed.

**Cause.** A folder counted as gone only if its parent was on the mount's device, which is never so for a copy in memory.

**Fix.** A link in the store that leads nowhere counts as a missing copy.

**Test.** `test_a_copy_in_memory_is_missing_once_its_link_leads_nowhere` in `tests/contract/kubernetes/test_deleted_copies.py`.

**Cost.** None.

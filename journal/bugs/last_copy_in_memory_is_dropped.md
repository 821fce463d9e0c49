# The last copy of a version in memory was dropped after the origin's loss

**Found by** an independent test of copies and custody, by a model.

**How it showed.** 20 s after an unnoticed loss, the only holder dropped the copy and evicted its delta.

**Cause.** Neither a copy in memory nor a delta was ever checked before it went.

**Fix.** A copy leaves memory unchecked only if its base and deltas stay. Evicting those puts the version at stake, and it takes custody like any other.

**Test.** `test_the_base_and_delta_of_a_release_outlast_a_loss_that_nobody_knows_of` in `tests/unit/policy/test_in_memory.py`.

**Cost.** A start that takes a base's room waits for the check of the versions that rest on it.

**Scripts.** `last_copy_in_memory_is_dropped`

# A base and a delta that were a version's last copy went with no check for rot

**Found by** an independent test of copies, by a model. Script: `base_and_delta_go_with_no_check_for_rot`.

**How it showed.** A release had left memory, and its file rotted at the origin. Its base was purged and deleted, and the release was lost.

**Cause.** A release leaves memory with no check, on the strength of its sources. Those then went after a mere look, so neither step hashed the origin's file.

**Fix.** [No eviction rests on a look](../no-eviction-on-a-look.md) any more. The sources go once each version that they can make has been proved.

**Test.** `test_the_base_of_a_release_that_has_left_memory_goes_only_once_the_origin_has_hashed_that` in `tests/unit/policy/test_in_memory.py`.

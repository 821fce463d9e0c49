# A start that needed many small victims waited for ever

**Found by** a model that tested the [new guard of last copies](last_copy_evicted_beside_a_down_holder.md), which caused it. Script: `many_small_victims_are_never_all_confirmed`.

**How it showed.** A start needed the room of 93 small versions that only its machine held. Beside a far origin it stayed queued, and nothing was evicted.

**Cause.** All victims had to be confirmed at the same moment. The origin was read for one at a time, so the first confirmations lapsed before the last came.

**Fix.** A confirmed victim waits at most 5 s for the others of its plan, and then goes. Versions of up to 8 MiB are read side by side.

**Test.** `test_victims_that_are_confirmed_one_after_another_all_go` in `tests/unit/policy/agent/test_last_copies.py`.

**Cost.** A start that fails in the end may have evicted some copies in vain.

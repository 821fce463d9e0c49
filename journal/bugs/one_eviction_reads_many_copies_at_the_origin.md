# One eviction read many versions at the origin

**Found by** a model that tested the [new guard of last copies](last_copy_evicted_beside_a_down_holder.md), which caused it. Script: `one_eviction_reads_many_copies_at_the_origin`.

**How it showed.** Beside a holder that was down, a start that needed one victim had the origin send four versions.

**Cause.** While one read went on, the agent asked about further victims in the hope of a quicker answer. Their reads queued up, and nothing ended them.

**Fix.** Once no eviction waits, the open questions are called off. The oldest goes on if a later one has overtaken it, since its copy is the next to go.

**Test.** `test_a_read_that_no_eviction_needs_ends_unless_its_copy_is_next_in_line` in `tests/unit/policy/agent/test_last_copies.py`.

**Cost.** None.

# An idle agent hashed one copy for ever

**Found by** a model that tested the agent. Script: `endless_rehash_without_leases`.

**How it showed.** On a file system without leases, the agent hashed a fetched copy again and again, and the scrub never ran.

**Cause.** The pass that makes a fetched copy resident found its files unmappable, and nothing took that pass off the list.

**Fix.** A file that cannot be mapped ends the wish to load its copies.

**Test.** `test_a_copy_that_cannot_be_mapped_is_not_hashed_for_ever` in `tests/unit/policy/agent/test_background_reads.py`.

**Cost.** None.

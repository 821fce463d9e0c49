# A restored catalog let unknown copies go

**Found by** a model that tested the operator's tools. Script: `restore_unguards_last_copies`.

**How it showed.** While a restored catalog waited for the origin, a version that had been published since the backup was evicted without a question.

**Cause.** A copy whose version had no record was not among those that an agent had to ask about.

**Fix.** [Every eviction asks](last_copy_evicted_beside_a_down_holder.md). While the catalog is recovering, a controller does not say that a version is not needed, so the agent turns to the origin, and `drain --wait` and `forget` wait.

**Test.** `test_of_a_purged_or_unknown_version_only_the_files_that_others_have_are_needed` in `tests/system/origin/test_departures.py`.

**Cost.** Such copies stay for as long as the origin is away.

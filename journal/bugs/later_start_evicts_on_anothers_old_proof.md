# A later start evicted a last copy on another start's old check for rot

**Found by** an independent test of copies, by a model. Script: `later_start_evicts_on_anothers_old_proof`.

**How it showed.** A start waited for a small and a large victim. The small one passed, and then rotted at the origin. Another start evicted it at once, and the version was lost.

**Cause.** While a large victim is hashed, looks renew the proofs of the others. That proof belonged to the version, so any eviction could use it.

**Fix.** Each eviction has a name, and a renewed proof counts only for those that have waited ever since it was fresh. Any other has the files hashed again.

**Test.** `test_a_proof_that_looks_have_renewed_counts_only_for_the_start_that_it_was_made_for` in `tests/unit/policy/agent/test_last_copies.py`.

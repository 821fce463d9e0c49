# A proof that had broken off counted for longer than a whole one

**Found by** a model that tried to break the agent's fixes. Script: `broken_off_proof_outlives_a_whole_one`. No release had it.

**How it showed.** A proof of 48 MB broke off, and its start was stopped. A bit rotted in the part that had been read. A minute later the agent read only the rest, and evicted the last good copy.

**Cause.** [Ranges were kept for ten minutes](one_outage_fails_a_start_whose_proof_advances.md), while a whole read of that size counts for 5 s.

**Fix.** After the last look or try they count only as long as a whole read would, or for 15 s. So they last through an outage only while somebody waits.

**Test.** `test_a_try_that_comes_late_reads_it_all` in `tests/contract/origin/test_resumed_proofs.py`.

**Cost.** Rot that comes during an outage through which a start waits is missed in the part that was read, as is rot behind any read under way.

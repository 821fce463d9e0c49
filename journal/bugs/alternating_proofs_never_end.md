# Two proofs that kept breaking off undid each other

**Found by** a model that read [an earlier fix](broken_off_proof_outlives_a_whole_one.md). No release had it.

**How it showed.** Two last copies could make room for a start, and the bucket broke each read off after 20 s. The agent tried them in turn, read the same ranges again and again, and the start was still queued after 170 s.

**Cause.** The part that had been read aged while the other version was read, or while it waited behind that read. Whole reads did not.

**Fix.** A part ages by a clock that stands still during each large read from the same bucket. Its own tries that get no further still count towards the ten minutes. The start then ran after 78 s.

**Tried and dropped.** Keeping a part only while it waits in line would not do, since the agent mostly asks about the other copy instead.

**Test.** `tests/contract/origin/test_resumed_proofs.py`.

**Cost.** Rot that comes during another version's read is missed in the part that was read, as it is in a whole read. Two versions in different buckets that both keep failing can still undo each other, which an expected failure in the same file shows.

**Scripts.** `alternating_proofs_never_end`.

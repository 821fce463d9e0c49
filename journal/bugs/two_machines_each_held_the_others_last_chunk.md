# Two machines each held up the other's last chunk

**Found by** a trace of nine sites on links that the kernel caps.

**How it showed.** Five sites stood still for 5 s with two chunks to go, until a new plan came. The burst took 1.62 floors instead of 1.31.

**Cause.** A stripe that had asked for all its own chunks went on to ask for another stripe's last one, on the same connection. Answers come in order, and a source waits for a chunk of the
stripe that it feeds. Two machines that feed each other in different stripes could so each put the chunk that the other awaited behind its own wait. Long windows between sites make that likely.

**Fix.** A stripe helps others only once none of its own pieces is outstanding. That costs one round trip at its end.

**Test.** `test_no_chunk_of_another_stripe_is_asked_for_behind_one_that_the_source_may_lack` in `tests/unit/transfer/test_stripes.py`.

# On Python 3.14, an origin without TLS skipped part of a request's body

**Found by** an independent test of the fixes to the own origin, by a model.

**How it showed.** Beside 120 stalled uploads a publish never returned, and the request after a refused one got no answer.

**Cause.** The [bounds on buffers](../bounds-of-the-origin.md) made a body's first block as small as 32 KiB. It must take all that was read along with the head, and Python 3.14 reads 128 KiB ahead, where earlier ones read 8.

**Fix.** The reader's buffer is no larger than the smallest block.

**Test.** `test_no_byte_of_a_body_stays_in_the_buffer_of_its_head` in `tests/contract/origin/test_bounds.py`.

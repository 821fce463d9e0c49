# A test took a repeated request for a fetch that began again

**Found by** a run of the origin's tests on overloaded cores. The product was right.

**How it showed.** `test_the_fetch_ends_with_the_right_bytes_and_keeps_what_it_had` saw two requests for the file's first byte.

**Cause.** A node repeats a request whose reply is 0.1 s late. Delaying the first reply by 0.4 s made all three tests of that file fail.

**Fix.** Those tests turn the repeats off, and still demand exactly one such request. They then pass with the delay too. `tests/unit/origin/test_hedging.py` covers the repeats.

**Test.** `tests/contract/origin/test_passing_errors.py`.

**Cost.** None.

**Scripts.** None.

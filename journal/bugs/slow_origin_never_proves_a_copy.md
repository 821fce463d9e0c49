# The origin's proof never ended below 1.1 MB/s

**Found by** a model that read the code of last copies, and reproduced in a test by another.

**How it showed.** Every range of a slow read failed as too slow, so a last copy could never be evicted.

**Cause.** Sixteen ranges of 8 MiB share the origin's rate, and each had 120 s in all.

**Fix.** After one such timeout, ranges are read in pieces, each of which has 120 s and counts as progress. One quick range ends that. Pieces are not the rule, since they are copied under the interpreter lock.

**Test.** `tests/contract/origin/test_slow_proofs.py`.

**Cost.** The first 120 s of such a read are wasted.

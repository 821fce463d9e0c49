# A team's publisher could read every team's weights

**Found by.** A model that read the admitted faults.

**How it showed.** A pass listed the own origin, and read another team's claim and data. At a bucket, a false hint made a later publish save
another file's hash.

**Cause.** The origin checked only the prefix of a key that was read. A hint at a bucket did not show who had left it.

**Fix.** A team's pass finds a file only by its hash, and reads only the claims that its team may use. Hints at a bucket are sealed. [The
decision](../what-a-pass-may-read.md) has the options.

**Test.** `tests/contract/origin/test_passes.py`, `tests/contract/publish/test_hints.py` and `tests/system/api/test_named_tokens.py`.

**Cost.** The decision lists it. At a bucket, a new token makes a publisher read its remote files once more.

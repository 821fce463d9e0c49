# New exceptions let models through that lacked weights

**Found by** a model that tested the fixes to `publish`, which caused it.

**How it showed.** Shards called `esmfold-00001-of-00003` passed with a gap, and so did a projector without its model, and a folder whose only weights were still being saved.

**Cause.** Each exception was wider than its purpose.

**Fix.** A fold or an epoch must be a word of its own, with an unpadded total. Sizes of one model must be named as sizes. A nameless part counts wherever the patterns would take weights.

**Test.** `test_no_exception_covers_missing_weights` and the test of a series, in `tests/contract/publish/test_layouts.py`.

**Cost.** None.

**Scripts.** `new_exceptions_pass_incomplete_models`.

# A model that was not gathered passed in shards, or with whole norms

**Found by.** An independent test of the clients, by a model.

**How it showed.** Shards with only empty tensors were saved, and so was a file in which one norm had values.

**Cause.** Shards were not asked, and one byte counted as values.

**Fix.** A file has no values if most of its weights are empty, and an index has a finding if most of its shards are such.

**Test.** `tests/contract/publish/test_stated_contents.py`.

**Cost.** None.

# Accepting one missing shard waived the others

**Found by** an independent test of publishing, by a model.

**How it showed.** A series that lacked three parts was saved with `--accept` of one.

**Cause.** A series gave a finding only for its first gap.

**Fix.** Each gap is a finding, also in vLLM's sharded state.

**Test.** `tests/contract/publish/test_stated_contents.py`.

**Cost.** None.

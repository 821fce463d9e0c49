# An adapter with no tensors was saved as whole

**Found by** an independent test of publishing, by a model.

**How it showed.** A file of 40 bytes passed for an adapter's weights.

**Cause.** The layout went by the file's name.

**Fix.** A model's or adapter's weights whose header shows no values are a finding.

**Test.** `tests/contract/publish/test_stated_contents.py`.

**Cost.** None.

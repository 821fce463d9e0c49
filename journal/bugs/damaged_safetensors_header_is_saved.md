# A damaged safetensors header was saved

**Found by** an independent test of publishing, by a model.

**How it showed.** Files with a changed shape, offset or key, or with noise for a first block, were saved.

**Cause.** Only the last offset was compared with the file's size.

**Fix.** The tensors must lie end to end, and each must fill its place. Noise for a first block is a finding if the next block is not noise. The first script also wanted a refusal where the tensors were random bytes. Such a file is noise throughout, like a synthetic or encrypted model, and so shows no damage. It is still taken, since no test on its bytes could refuse it and pass the synthetic models of the lab.

**Test.** `tests/contract/publish/test_stated_contents.py`.

**Cost.** None.

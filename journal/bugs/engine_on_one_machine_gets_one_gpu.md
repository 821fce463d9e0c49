# An engine of four ranks got one GPU

**Found by** an independent test of publishing, by a model.

**How it showed.** A checkpoint of four ranks was saved with `gpus` 1 for one machine.

**Cause.** Ranks were counted only when files were divided.

**Fix.** One machine gets a GPU for each rank.

**Test.** `tests/contract/publish/test_stated_contents.py`.

**Cost.** None.

# A server read the files beneath a disk that was mounted in a cache

**Found by** an independent test of what servers see, by a model. No release had it.

**How it showed.** With a disk on `~/.cache/huggingface/hub`, a server read an old tokenizer and found no encoder.

**Cause.** Each cache had been given an overlay, whose lower layer has none of the mounts below it.

**Fix and cost.** [That change was undone](../caches-stay-shared.md), so servers share caches and installations as in 0.7.0.

**Test.** `test_a_disk_that_is_mounted_in_a_cache_is_there` in `tests/contract/agent/test_lasting_changes.py`.

# A reload could load the old weights by their name on the hub, and be reported as the new version

**Found by** an independent test of `{hub_cache}`, by a model.

**How it showed.** A server ran a version from `hf://org/model`, and reloaded a fine-tune that was published from a folder. In `on_load`, `from_pretrained("org/model")` succeeded with the old weights.

**Cause.** During the hook the cache showed both copies, and the new one took over only the names that it had itself.

**Fix.** The old copy loses all its names before the hook. Such a hook now fails, and the roll halts.

**Test.** `test_a_reload_finds_the_old_weights_under_no_name` in `tests/contract/agent/test_hub_cache.py`.

**Cost.** A server cannot open more of the old files by name during the hook. It is out of the endpoints by then.

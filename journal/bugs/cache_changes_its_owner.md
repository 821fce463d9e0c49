# A server that gave up root could not write to its own cache

**Found by** an independent test of what servers see, by a model. No release had it.

**How it showed.** The owner of `~/.triton` got "Permission denied" there.

**Cause.** Each cache had been given an overlay, whose root belonged to the agent's user.

**Fix and cost.** [That change was undone](../caches-stay-shared.md), so servers share caches and installations as in 0.7.0.

**Test.** `test_a_cache_keeps_its_owner_and_mode` in `tests/contract/agent/test_lasting_changes.py`.

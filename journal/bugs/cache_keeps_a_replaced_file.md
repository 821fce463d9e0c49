# A server read a mix of old and new files from a cache

**Found by** an independent test of what servers see, by a model. No release had it.

**How it showed.** The machine saved three files. A running server then got one old, one new, and did not find the third.

**Cause.** Each cache had been given an overlay, which remembers the names that it has looked up.

**Fix and cost.** [That change was undone](../caches-stay-shared.md), so servers share caches and installations as in 0.7.0.

**Test.** `test_a_running_server_sees_the_files_that_the_machine_saves_in_a_cache` in `tests/contract/agent/test_lasting_changes.py`.

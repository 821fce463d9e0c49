# Sealing or inheriting a deep cache crashed the agent

**Found by** a rerun of the script of [deep_cache_folder_kills_the_agent](deep_cache_folder_kills_the_agent.md).

**How it showed.** A server left folders 1,100 deep in its `{cache_dir}`, and the agent died when it stopped.

**Cause.** The new seals, and the copying of an inherited cache, used `os.fwalk`, which recurses. Their check of the path's length came after Python's limit.

**Fix.** Both use one walk in `agent/trees.py`, which gives up at 200 levels. The search of a folder for files to import no longer recurses.

**Test.** `test_a_deep_cache_is_neither_sealed_nor_inherited` in `tests/contract/agent/test_what_servers_leave.py`.

**Cost.** A deeper cache is not passed on.

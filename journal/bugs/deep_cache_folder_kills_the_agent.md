# Deep folders in a cache crashed the agent

**Found by** a model that tested the guards. Script: `deep_cache_folder_kills_the_agent`.

**How it showed.** A server left folders 1,100 deep in its `{cache_dir}`. The agent died with RecursionError, and again at each restart.

**Cause.** `os.walk`, `shutil.rmtree` and the store's own walk all recurse.

**Fix.** `agent/trees.py` lists and deletes with a loop, for the caches and the store. What lies too deep for a path is moved up before it is deleted, and a removal stops at a mount.

**Test.** The first three tests of `tests/contract/agent/test_what_servers_leave.py`, as root and as an ordinary user.

**Cost.** A cache that is too deep to measure is deleted once it is idle.

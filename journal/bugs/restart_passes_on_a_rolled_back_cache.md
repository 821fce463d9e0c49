# After an agent's restart, new servers got the cache that a rolled-back reload had written to

**Found by** an independent test of the core, by a model.

**How it showed.** Two replicas shared a cache folder. One reloaded a canary and was replaced. After the agent's restart, a new server of the good release found the canary's file there.

**Cause.** Only the reloaded server's keeper had a note of the reload. The other server then vouched for the folder.

**Fix.** The keepers of all servers on a folder get that note, also one that is launched later. It needs no write to the caches' disk, and lasts as long as any server that could vouch.

**Test.** `test_a_new_agent_knows_of_a_reload_whose_server_has_gone` in `tests/contract/agent/test_inherited_caches.py`.

**Cost.** None.

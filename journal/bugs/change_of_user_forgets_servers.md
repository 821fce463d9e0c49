# An agent under another user forgot its servers

**Found by** a model that tested agents without root. Script: `change_of_user_forgets_servers`.

**How it showed.** Restarted under another user or group, an agent failed the running start, gave its GPUs again and evicted its copy.

**Cause.** A process whose environment could not be read counted as gone.

**Fix.** Before a launch, each keeper locks one byte of the store's folder, which any user can see. An agent that finds a lock of a keeper that it could not adopt refuses to start, and says why.

**Test.** `test_an_agent_that_cannot_see_the_servers_of_its_store_knows_of_them` in `tests/contract/agent/test_what_servers_leave.py`.

**Cost.** The store's disk cannot be unmounted while any start runs. Keepers of 0.5.0 hold no lock, so the user must not change while their servers run.

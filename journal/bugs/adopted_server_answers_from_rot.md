# An adopted server answered from rot

**Found by** an independent test of the known issues, by a model.

**How it showed.** With the catalog away, the agent's process group was killed during a warm start's read. The next agent adopted the server, which answered from wrong bytes until that agent's own read had ended.

**Cause.** Only the agent that had taken a lock could see it end. Both locking processes were also in its process group.

**Fix.** The keeper now waits on a *tie* that ends with the last locking process, and pauses the server itself, so no agent is needed. An adopted server that has an unread disk and no tie, as from release 0.7.0, is paused at its adoption. The locking processes have groups of their own. See [Who is shielded](../who-is-shielded.md).

**Test.** `test_a_server_stands_still_once_its_agent_and_both_lockers_are_killed` in `tests/system/faults/test_shielded_servers.py`, and the last two tests of `tests/contract/agent/test_direct_reads.py`.

**Cost.** A thread in the keeper while a lock lasts. A server that loses its whole lock now stands still until the read has passed, also while the catalog is well.

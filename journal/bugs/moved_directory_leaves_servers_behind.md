# An agent whose directory was moved disowned its servers

**Found by** a model that tried to break the agent's fixes. Script: `moved_directory_leaves_servers_behind`. No release had it.

**How it showed.** An agent with mounts of its own was stopped, its directory was copied to a new disk at the same path, and it was started again. Its server ran on, and a second got the same GPUs.

**Cause.** [Both its store and its credentials lay elsewhere](agent_kills_a_contained_agents_servers.md), so it took the keeper for a clone's.

**Fix.** A keeper also carries a digest of its agent's key. With the same key in the same PID namespace, it is the agent's own.

**Test.** `test_an_agent_with_a_copy_of_the_key_adopts_only_in_the_same_pid_namespace` in `tests/contract/agent/test_neighbours.py`.

**Cost.** A clone that shares the PID namespace and the store's path adopts the original's servers. The controllers take it for a restart of the original too.

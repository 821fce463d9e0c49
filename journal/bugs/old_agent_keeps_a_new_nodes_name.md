# A new Node of an old name never enrolled while the old agent answered

**Found by.** A model that read the gate controller's code.

**How it showed.** A Node was deleted and made again, and the old host's agent ran on. The new request stayed pending, with "machine gpu-1 still answers" in the gate controller's log.

**Cause.** A new key replaced only a silent machine, and an agent that answers under a new Node was taken for the same host.

**Fix.** An agent that has a key asks for no other. So once a request has waited for 30 s, it replaces the machine, if the API server says that it came from the
present Node. The old host's token names the old Node, so it cannot do the same in return. Two hosts under one Node could (`two_hosts_swap_a_nodes_key`).

**Tried and dropped.** Nothing else was tried.

**Test.** `test_a_new_node_of_an_old_name_enrols_although_the_old_agent_answers`, which plays the new host's agent.

**Cost.** Whoever has the token of a node's own Weightline Pod can now replace that node's key while its agent answers, and not only while it is silent.

**Scripts.** None.

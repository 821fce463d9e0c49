# A Pod stayed on a damaged copy

**Found by.** A model that tested Kubernetes.

**How it showed.** After the agent restarted, a Pod on a damaged copy lost its reason and was never evicted. And with the usual
budget on one node, the first eviction's successor waited for the repair, the repair waited for the other Pod, and that Pod's
eviction waited for the successor.

**Cause.** The damage was known only in memory. The gate controller also never looked at what a budget was waiting for.

**Fix.** The store's damage notes outlast a restart (`damaged_copy_returns_after_restart`). A Pod's damage is also kept in its pin
file and never cleared, since a copy on a new disk is not the one that it has mounted. `kubernetes/gate/evictions.py` deletes a
damaged copy's Pods only if their budget allows some disruption and covers a Pod that waits for this repair on this node. Any
other Pod that is held back gets the event `CopyDamaged`.

**Tried and dropped.** Three ways were rejected on paper. Repairing under a mounted Pod changes pinned files. A second folder for
the repair needs room that a full disk lacks, so the circle would remain. A fixed deadline for every budget would delete Pods
whose successors are merely loading.

**Test.** `test_a_pods_damage_is_still_reported_after_the_agent_restarts` and the test after it in `tests/unit/policy/agent/test_pods.py`, and
the two tests of budgets in `tests/system/kubernetes/test_node_changes.py`.

**Cost.** In such a circle the Pods of one copy go together, which is more than their budget allows. The gate controller may now
delete Pods and list budgets. A budget that allows no disruption still keeps its Pods on the damaged copy.

**Scripts.** `agent_restart_forgets_damage`, `damaged_copy_and_budget_deadlock`.

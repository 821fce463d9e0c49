# A Pod was tied to a node that was cordoned or died during its fetch

**Found by.** A model that tested Kubernetes.

**How it showed.** The fetch went on there, and the gate was lifted for that node alone or not at all.

**Cause.** The node was checked against the Pod only when it was chosen.

**Fix.** At each answer the gate controller checks that the node still suits the Pod and is not silent. If not, it cancels the
start and asks afresh, which gives another node or lifts the gate.

**Tried and dropped.** Nothing else was tried.

**Test.** `test_a_fetch_leaves_a_node_that_is_cordoned_and_the_gate_is_lifted_once_none_is_left` in
`tests/system/kubernetes/test_gate.py`.

**Cost.** A node that is silent for a few seconds loses its gated Pods' starts.

**Scripts.** `strict_gate_requires_a_cordoned_node`, `gate_stays_though_no_node_is_left`.

# A node was locked out after a new store path, a reinstall or the loss of its key

**Found by.** A model that tested Kubernetes.

**How it showed.** With a new store the agent was refused as its own clone. After a reinstall it never enrolled, and without its
key file it crashed for good.

**Cause.** A host's identity includes its store. And a node enrolled only if it had no certificate file, whatever else was wrong.

**Fix.** A Kubernetes node's successor is refused only while its predecessor answers. `helm upgrade` refuses a new store path
while Pods run on copies, and where it cannot look, those Pods are evicted as on a missing copy. A node drops credentials that are
not whole, are for another name, or predate the chart's authority.

**Tried and dropped.** Dropping credentials whenever the authorities differ was rejected on paper, since a chart that lags behind
a rotation would lock every node out.

**Test.** `tests/unit/kubernetes/test_joining.py`, two tests in `tests/system/kubernetes/test_node_changes.py`, and
`test_a_node_with_another_store_or_address_is_no_clone_of_itself`.

**Cost.** A change of the store's path lists all Pods once. A reinstall with an older setup than the node last had still needs its
state folder emptied.

**Scripts.** `new_store_path_locks_nodes_out`, `reinstall_leaves_nodes_unenrolled`, `lost_key_is_not_replaced`.

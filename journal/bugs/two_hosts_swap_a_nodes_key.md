# Two hosts under one Node's name took its key from each other for ever

**Found by.** A model that read the fix of `old_agent_keeps_a_new_nodes_name`, which caused it.

**How it showed.** With two real kubelets under one name, five keys were approved in two minutes. Each change declares the machine dead and revokes its key.

**Cause.** After 30 s, any request from the present Node replaced a machine that still answered. Both hosts' tokens name that Node.

**Fix.** The gate controller labels a Node with the UID under which its host has enrolled. A request replaces a machine that answers only if that is not yet the present Node's.

**Test.** `tests/unit/kubernetes/test_enrolment.py`.

**Cost.** One patch of the Node for each enrolment. A Node that enrolled under 0.5.0 has no label, so its key could change hands once more (`unlabelled_node_loses_its_name`).
The second host still gets the name whenever the first is silent or has yet to connect, since that looks like a lost key.

**Scripts.** None.

# A second host could take the name of a Node that had enrolled under 0.5.0

**Found by.** A model that read the fix of `two_hosts_swap_a_nodes_key`. It was then reproduced on a real kubelet, whose Node had its label removed.

**How it showed.** A second request under the same Node was approved after 30 s, although the first host's agent answered. That declares the machine dead and revokes its key.

**Cause.** A Node without the label `weightline/enrolled` was taken for a new one. But 0.5.0 wrote no label, and a patch can fail.

**Fix.** A request replaces a machine that answers only if the label names an older Node. The gate controller writes that label when it sees a Node whose UID differs from the catalog's.
The patch fails if the Node has a label by then.

**Tried and dropped.** On paper, labelling every Node at the upgrade. That takes a patch for each, and leaves the gap open until the last one.

**Test.** `test_only_the_first_host_of_a_node_replaces_one_that_answers`. On a real kubelet, `test_a_new_node_of_an_old_name_enrols_although_the_old_agent_answers` needs the new label.

**Cost.** If a Node was replaced under 0.5.0, or cannot be labelled in its first 10 s, its new host waits until the old agent is silent.
A host that keeps its key and registers its Node again still looks like an old host, so a second one can take that name once.

**Scripts.** None.

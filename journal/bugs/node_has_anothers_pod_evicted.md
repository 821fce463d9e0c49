# One node could have a Pod on another node evicted

**Found by.** A model that tested Kubernetes, as a lead from reading. It was repeated in a unit test only.

**How it showed.** The gate controller evicted any Pod whose start reported damage, whichever machine had claimed that start.

**Cause.** The catalog takes a node's word for which Pods it has, and the gate controller did not compare that with Kubernetes.

**Fix.** The catalog's view names the reporting machine, and the gate controller acts only if the Pod is bound to it.

**Tried and dropped.** Nothing else was tried.

**Test.** `test_a_machine_cannot_have_a_pod_on_another_node_evicted`.

**Cost.** None. A controller of 0.5.0 names no machine, and is believed as before.

**Scripts.** None.

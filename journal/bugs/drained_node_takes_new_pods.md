# A drained node took new Pods

**Found by** an independent test of clients and connectors, by a model.

**How it showed.** A Pod ran on a node whose deadline had passed.

**Cause.** Nothing told Kubernetes of a machine's duty, and the leader accepted every claim.

**Fix.** The gate controller taints the Nodes of cordoned and draining machines, and the leader refuses a new claim from a draining one. The refusal alone would have left Pods waiting there for good. Cordoning the Node instead could not have been told from an operator's own cordon.

**Test.** `test_kubernetes_places_no_pod_on_a_cordoned_machine` in `tests/system/kubernetes/test_gate.py`.

**Cost.** The taint also keeps off Pods that mount no copy.

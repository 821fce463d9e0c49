# A node whose drive had died kept taking Pods

**Found by** an independent test of the connectors, by a model.

**How it showed.** Pods were bound to it, held its GPUs and never started.

**Cause.** Only cordoned and draining machines were tainted.

**Fix.** A machine whose store has failed, or that is declared dead, gets the same `NoSchedule` taint until it is back. Running Pods stay. One that holds GPUs there and never started is evicted after five minutes, as on a full disk.

**Test.** `tests/system/kubernetes/test_failed_nodes.py`, and `test_only_a_pod_that_never_started_leaves_a_node_whose_store_has_failed` in `tests/unit/kubernetes/test_evictions.py`.

**Scripts.** `node_with_a_dead_drive_keeps_taking_pods`

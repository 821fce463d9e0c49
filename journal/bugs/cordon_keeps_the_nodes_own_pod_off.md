# A cordon kept Weightline's own Pod off its node

**Found by** an independent test of the fixes for Pods, by a model.

**How it showed.** With `node.tolerations` set, a drained node's Pod did not come back once it was deleted, and its machine fell silent.

**Cause.** The fix of [drained_node_takes_new_pods](drained_node_takes_new_pods.md) let only the controllers and the gate controllers tolerate its new taint. The nodes' default tolerates every taint, which hid that.

**Fix.** All of the chart's Pods tolerate Weightline's own taints.

**Test.** `test_every_pod_of_the_chart_tolerates_its_own_taints_whatever_else_it_does` in `tests/system/kubernetes/test_node.py`.

**Cost.** None.

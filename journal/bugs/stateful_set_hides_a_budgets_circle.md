# A StatefulSet's missing Pod kept its other Pods on a damaged copy

**Found by.** A model that tested Kubernetes. The fix of `failed_pod_hides_a_budgets_circle` caused it.

**How it showed.** A StatefulSet was scaled from two to four on a damaged copy. The third Pod waited for the repair, the fourth was never made, and the first two served wrong bytes for good.

**Cause.** Only Pods that existed counted towards what a budget could reach, so it passed for one that never allows a disruption.

**Fix.** A budget with `maxUnavailable` or a percentage can reach its `expectedPods`, which is its owners' scale. For one with a number as `minAvailable`, the gate controller reads the scale
of a StatefulSet whose Pod waits. Unready Pods with no Weightline volume now count too, and so does a StatefulSet's Pod that is about to be replaced.
No Pod is counted on once it has been unhealthy for 15 minutes, since it may be waiting for one that waits for the repair, as a leader does for its workers.

**Test.** `tests/unit/kubernetes/test_budget_waits.py`.

**Cost.** The gate controller may read StatefulSets' scales, and remembers every unready Pod. A budget can be broken although a successor would have become ready after 15 minutes.

**Scripts.** `stateful_set_hides_a_budgets_circle`.

# Budgets were broken without need or without use, and were not broken for Pods that had crashed

**Found by.** A model that tested Kubernetes, on two real kubelets.

**How it showed.** A Deployment's last serving Pod was deleted while a successor was loading on another node. Another Deployment lost all its Pods although a
neighbour's budget still kept the copy from being repaired. And servers that crashed on a damaged copy used up their budget, so none was ever evicted.

**Cause.** The fix for `damaged_copy_and_budget_deadlock` judged each Pod alone, and took any one waiting Pod of its budget for a circle.

**Fix.** `kubernetes/gate/circles.py` judges them together. A budget is stuck if it would allow nothing even with all its Pods healthy, but for those that wait for
a repair or are unready on a damaged copy. A copy's Pods are deleted only if all of them have stuck budgets, and the unready ones go first.
A Pod with a container that waits to start is deleted by itself, since the driver would never let it.

**Tried and dropped.** At first the Pods that could become healthy were worked out from the budget's `expectedPods`. A tester found that this counts ended Pods too,
so one Failed Pod hid a circle for good. They are now the healthy ones, and the live ones that neither wait for a repair nor fit nowhere.

**Test.** `tests/unit/kubernetes/test_circles.py`, and `test_a_budget_does_not_wait_for_pods_that_cannot_start_again` on a real kubelet.

**Cost.** While a budget holds a damaged Pod, its namespace's budgets are listed once a second. A neighbour's budget that never allows a disruption keeps every Pod on that copy.

**Scripts.** `budget_broken_while_a_successor_loads_elsewhere`, `budget_broken_though_the_repair_cannot_follow`, `crashing_pods_and_their_budget_block_the_repair`, `failed_pod_hides_a_budgets_circle`.

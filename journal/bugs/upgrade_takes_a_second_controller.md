# `helm upgrade` took a second controller while one was down

**Found by.** A model that tested Kubernetes.

**How it showed.** With controller 0 down, the update deleted controller 2 at once, and the catalog closed.

**Cause.** A StatefulSet with parallel management waits only for the Pods above the one that it replaces, and consults no
disruption budget.

**Fix.** The chart has an admission policy that refuses the StatefulSet controller's deletion of a ready controller while the
disruption budget allows none.

**Tried and dropped.** Ordered management was rejected on paper, since a closed catalog opens only once every controller runs. So
was `OnDelete`, which breaks `kubectl rollout status`.

**Test.** `test_an_update_takes_no_second_controller_while_one_is_down` in `tests/system/kubernetes/test_controller_pods.py`. The tests'
controller manager now has its usual user name.

**Cost.** Each step of an update waits 2 s more. Installing the chart needs the right to create admission policies. The upgrade
that installs the policy is not yet guarded by it.

**Scripts.** `upgrade_takes_a_second_controller`.

# Scaling the controllers to zero left some of them running

**Found by.** A model that tested the fixes for Kubernetes.

**How it showed.** Three of five Pods were deleted, and the admission policy refused the other two for good.

**Cause.** The fix for `upgrade_takes_a_second_controller` took a scale-down for an update, and a budget that expects no Pods
allows no disruption.

**Fix.** The policy also allows the deletion when the budget expects no Pods.

**Tried and dropped.** Nothing else was tried.

**Test.** `test_the_controllers_can_be_scaled_to_zero` in `tests/system/kubernetes/test_controller_pods.py`.

**Cost.** None.

**Scripts.** `controllers_cannot_be_scaled_to_zero`.

# The chart dropped a controller that was down

**Found by** an independent test of Pods, by a model.

**How it showed.** With one of three controllers paused, the chart took a count of two, and the next update closed the catalog.

**Cause.** The template and the admission policy took only ready Pods for members.

**Fix.** Both now go by the ConfigMap that each member leaves. A check in the template alone would miss `helm rollback`, which renders nothing, so the policy is a separate one that Helm keeps.

**Test.** `test_the_controllers_can_be_scaled_to_zero_and_stay_members_while_they_are_down` in `tests/system/kubernetes/test_controller_pods.py`.

**Cost.** One more policy outlasts `helm uninstall`.

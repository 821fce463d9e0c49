# After a reinstall or a rollback, the guard of updates judged by a frozen budget

**Found by.** A model that tested Kubernetes.

**How it showed.** After `helm uninstall` and `helm install`, an update took a second controller while one was down. After a rollback to 0.5.0 and a new upgrade,
updates were held for good.

**Cause.** Once no policy has disruption budgets as its parameter, the API server of Kubernetes 1.34 stops following them, and does not begin again until it restarts.
The fix for `upgrade_takes_a_second_controller` had added such a policy.

**Fix.** Helm keeps the policy and its binding. Without the budget they allow everything, and the next install takes them over.

**Tried and dropped.** Nothing else was tried.

**Test.** `test_the_chart_can_be_installed_again_over_its_volumes`, with the test of an update that follows it.

**Cost.** An uninstall leaves two objects. Deleting them by hand, or another program's policy of the same kind, can still freeze the API server's view.

**Scripts.** `update_guard_reads_a_frozen_budget_after_a_reinstall`, also with `--rollback`.

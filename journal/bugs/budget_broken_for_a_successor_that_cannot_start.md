# Pods were deleted against their budget for a successor that could not start anyway

**Found by.** A model that tested Kubernetes.

**How it showed.** After a disk was swapped, one Pod was evicted, and its successor was refused because its version was retired. The other two were deleted, and nothing served.

**Cause.** Any Pod that waited on that node without a start was taken to wait for the repair.

**Fix.** A start that is turned down because others use the damaged copy has the cause `awaits_repair`. The agent reports the Pods that wait for that reason, and only those count.

**Test.** `test_a_successor_that_was_refused_for_another_reason_breaks_no_budget` and the last test of `tests/unit/kubernetes/test_budget_waits.py`.

**Cost.** An agent or a controller of 0.5.0 does not pass that on, so until they are upgraded a budget and a repair wait for each other as they did in that release.
The fix caused `budget_keeps_pods_on_rot_of_a_retired_version`, and missed `agent_restart_after_a_swap_breaks_the_budget`.

**Scripts.** `budget_broken_for_a_successor_that_cannot_start`, also with `--small` and `--origin`.

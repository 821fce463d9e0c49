# After a disk swap, an agent's restart got sound Pods deleted against their budget

**Found by.** A model that tested the fix of `budget_broken_for_a_successor_that_cannot_start`.

**How it showed.** Two Pods served from the old disk, and their successor had no room on the new one. The agent restarted, and both were deleted.

**Cause.** At its survey the agent entered every pinned version that it did not find whole as a damaged copy, even one with no folder. The successor then seemed to wait for its repair.

**Fix.** A version that only Pods have pinned, and that has no folder in the store, is left out. They have mounted the folder itself, so a new copy at that path changes nothing for them.

**Test.** `test_a_pod_whose_mount_is_on_another_disk_is_in_nobodys_way_after_a_restart`.

**Cost.** None that is known. Those Pods are still evicted, within their budget.

**Scripts.** `agent_restart_after_a_swap_breaks_the_budget`, also with `--origin`.

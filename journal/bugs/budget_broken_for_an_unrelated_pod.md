# The gate controller deleted Pods against their budget although nothing waited for a repair

**Found by.** A model that tested the fixes for Kubernetes.

**How it showed.** An adapter was found damaged while a new Pod with the same base fetched another adapter. All the old Pods were
deleted at once.

**Cause.** The fix for `damaged_copy_and_budget_deadlock` counted any pending Pod that shared any version with the damaged one.

**Fix.** The catalog now says which of a Pod's versions are unsound on its node. A Pod counts as waiting only if it needs one of
those and has no start that is under way, and the circle must last 5 s.

**Tried and dropped.** Nothing else was tried.

**Test.** `test_a_pod_that_needs_no_damaged_version_breaks_no_budget` in `tests/system/kubernetes/test_node_changes.py`.

**Cost.** A real circle ends 5 s later, and only once the controllers run this release.

**Scripts.** `budget_broken_for_an_unrelated_pod`, and `budget_broken_for_a_successor_that_fetches`, in which the copy was only missing
after a disk swap.

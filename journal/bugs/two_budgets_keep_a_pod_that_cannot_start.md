# Two budgets kept a Pod that could never start

**Found by.** A model that tested Kubernetes.

**How it showed.** A Pod under two disruption budgets crashed on a damaged copy. It stayed in `CreateContainerConfigError`, and the copy was never repaired.

**Cause.** Kubernetes refuses such an eviction with 500, and only 429 counted as a budget's refusal.

**Fix.** Both count. A Pod that still runs under two budgets is kept, as before.

**Test.** `test_two_budgets_do_not_keep_a_pod_that_cannot_start`.

**Cost.** None.

**Scripts.** `two_budgets_keep_a_pod_that_cannot_start`.

# Pods kept serving on a damaged part

**Found by** an independent test of Pods, by a model.

**How it showed.** Three Pods mounted one part under a budget that let one go. After damage was found, one was evicted. Its successor waited for the repair, and the other two served on, since the budget waited for the successor.

**Cause.** The gate controller took a waiting Pod's `version` attribute for the name of its copy. A part's repair has another name, so the circle was never seen.

**Fix.** It asks `spec_of`, as all other code does.

**Test.** `test_a_successor_waits_for_the_repair_of_its_own_part_and_of_no_other` in `tests/unit/kubernetes/test_budget_waits.py`.

**Cost.** None.

# A Pod with no owner got none of the promised 20 s

**Found by** an independent test of the connectors, by a model.

**How it showed.** A bare Pod was deleted to be made again, and its version was purged within 2 s.

**Cause.** The wait began only for a Pod with an owner, and only if the version had already been listed.

**Fix.** It begins for every Pod that ends or goes.

**Test.** `test_a_version_stays_listed_until_a_successor_of_its_last_pod_is_overdue` and `test_a_pod_that_came_and_went_between_two_lists_counts` in `tests/unit/kubernetes/test_needs.py`.

**Scripts.** `retain_purges_a_replaced_pods_version`

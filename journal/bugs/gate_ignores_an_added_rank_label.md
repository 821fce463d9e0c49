# A gated Pod stayed gated after it got its rank label

**Found by** an independent test of Pods, by a model.

**How it showed.** It went on saying that it lacked the label.

**Cause.** The gate controller examined a Pod again only when its `spec` changed, and the leader kept a Pod's first start whatever it asked for later.

**Fix.** A change of the label counts too, and the leader replaces an unclaimed start whose copies differ.

**Test.** `test_a_pod_that_is_given_its_rank_stops_saying_that_it_lacks_one` in `tests/unit/kubernetes/test_steering.py`.

**Cost.** None.

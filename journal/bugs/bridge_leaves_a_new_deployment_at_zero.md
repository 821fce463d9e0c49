# The bridge left a new deployment at zero for good, below its `min`

**Found by** an independent test of the edge, by a model.

**How it showed.** `apply` made a deployment with no `replicas`, and its rule had a query and the default `min` of 1. Every request got 503.

**Cause.** With no replica the query had no series, and an empty answer kept the count. Only a `min` of 0 has the bridge hold requests.

**Fix.** The lower bound holds whatever Prometheus says.

**Test.** `test_a_count_below_the_bounds_rises_although_no_replica_gives_a_number` in `tests/contract/bridge/test_scaler.py`.

# Failed scrapes scaled a busy deployment down

**Found by** an independent test of stock programs, by a model.

**How it showed.** Three of four busy replicas answered `/metrics` too late, and the count fell to 1.

**Cause.** Prometheus leaves a failed target out of a sum with no warning, and the bridge took the rest for the whole demand.

**Fix.** Each round the bridge also counts `up` by deployment. A count does not fall while a target is down, there are fewer than serving replicas, or all have vanished.

**Test.** `test_the_count_falls_only_once_prometheus_has_scraped_every_replica` in `tests/contract/bridge/test_large_deployments.py`, and the cases in `test_scaler.py` beside it.

**Cost.** One more query a round. Each failed scrape begins the calm period again, so a deployment with a replica that can never be scraped does not shrink, and the log says so.

**Scripts.** `failed_scrapes_scale_a_busy_deployment_down`

# Deployments queued more starts than the limit

**Found by** a model that tested the guards and limits.

**How it showed.** 21 deployments of 5,000 replicas queued over 100,000 starts.

**Cause.** Only requests for starts and Pods were checked against the limit.

**Fix.** Every new start is admitted by one count (`policy/scheduler/load.py`), and a deployment that meets the limit shows it as its reason. A `PATCH` that creates a deployment is now refused by a full catalog, like a `PUT`.

**Test.** `test_deployments_keep_to_the_limit_on_queued_starts` in `tests/unit/policy/scheduler/test_bounds.py`, and the test of a patch in `tests/unit/controller/test_term.py`. Each fails with its fix undone.

**Cost.** While deployments fill the queue, other starts still get 429.

**Scripts.** `deployments_pass_the_queue_limit`

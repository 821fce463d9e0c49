# The example autoscalers erased each other's demand

**Found by** an independent test of the clients, by a model.

**How it showed.** Of four deployments, only one was scaled up.

**Cause.** Each read of the router's demand cleared it.

**Fix.** The router reports the peaks of the last seconds, and a read changes nothing.

**Test.** `tests/contract/client/test_example_router.py`.

**Cost.** None.

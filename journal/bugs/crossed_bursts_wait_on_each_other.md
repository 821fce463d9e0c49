# Two bursts that shared a file waited on each other

**Found by** a model that tested the agent. Script: `crossed_bursts_wait_on_each_other`.

**How it showed.** Two versions with one base, started in both orders, took 18 to 36 s instead of 5.

**Cause.** Each machine fetched the shared file under whichever version came first, so each version's tree had relays that waited on the other's.

**Fix.** Between two awaited fetches of like size, the first by name takes the file, on every machine alike.

**Test.** `tests/unit/policy/agent/test_shared_fetches.py`.

**Cost.** A fetch that is taken over begins its connections again, and its chunks are hashed once more.

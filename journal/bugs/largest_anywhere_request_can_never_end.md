# The largest request that `anywhere` accepts could be neither placed nor stopped

**Found by** an independent test of teams, by a model. Script: `largest_anywhere_request_can_never_end`.

**How it showed.** All 2,326 replicas stayed `queued`, and then `stopping`.

**Cause.** The share's longer key was counted for each replica, so the other site refused it for its size. No refusal before the scheduler was recorded, and the stop travelled in the same command.

**Fix.** A share's key is not counted. Any refusal for room, also by a full catalog, is recorded under the share's key, so the replicas go elsewhere or end. A full catalog offers nothing.

**Test.** `tests/unit/controller/test_shares.py`.

**Cost.** None.

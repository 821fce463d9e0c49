# One team filled the queue for all

**Found by** an independent test of the catalog's limits, by a model. Script: `one_teams_queue_refuses_every_start`.

**How it showed.** While the origin was down, a team with a quota of no GPUs queued 100,000 replicas that need none. Other callers got 429, and a lost replica was not replaced.

**Cause.** The queue had one count for all callers, which also held back replacements. So had a machine's orders, the starts at other sites and the attachments.

**Fix.** A team may take more only while it has less than is free, and queues at most 2,000 starts for each machine. Replacements pass the limit. See [the decision](../shares-of-limits.md).

**Test.** `tests/unit/policy/scheduler/test_teams_shares.py`.

**Cost.** A lone team gets half of each of those limits, as do the deployments of no team in the queue. A Pod that meets a full queue is refused alone, and no longer with its whole batch.

# After a restore, a count kept only the release that had been rolled back

**Found by** an independent test of restores, by a model. It came with the [wishes](../deployments-identity-and-wishes.md), and was in no release.

**How it showed.** The servers of v2 were draining after a rollback when the catalog was restored. `scale --replicas 2` then stopped both servers of v1.

**Cause.** A draining server is adopted as running. Its release was taken for a sign of a lost write, so the machines' own wish became stale. A stale deployment met its count by keeping its oldest servers, whatever they ran.

**Fix.** A copied wish accounts for every release in its history, so the count confirms it and the outgoing servers drain again. A deployment that is stale all the same, and runs several releases, stops none of them for a count above 0.

**Test.** `test_a_count_does_not_prefer_the_servers_that_were_draining` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** A stale deployment with several releases does not shrink until it is given a version.

**What remains.** Between the restore and the first write, the servers that were draining are among the endpoints again.

**Scripts.** `count_keeps_only_the_rolled_back_release`.

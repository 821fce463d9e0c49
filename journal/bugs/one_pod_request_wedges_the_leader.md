# A commit that could never succeed was retried for ever

**Found by** a model that tested the guards and limits.

**How it showed.** One Pod with a label of 5 MB made every write get 503.

**Cause.** Nothing limited a Pod's labels. Its refused start was a record of 10 MB, which gRPC refused, and the leader took that for an outage.

**Fix.** `controller/leader/sizes.py` refuses oversized parts of Pods, nodes, allowances and agents' descriptions before anything is decided. Should a record still come out over 8 MiB, the commit is refused before any of it is staged, the largest command of the batch gets 413, and the term ends.

**Test.** `tests/contract/api/test_oversized.py`.

**Cost.** The second guard costs a change of leader.

**Scripts.** `one_pod_request_wedges_the_leader`

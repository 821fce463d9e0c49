# A controller that founded a large catalog used more memory than the chart requested

**Found by.** A model that saw a founder and its etcd use 1.2 and 2.2 GB after a flood, against the chart's 2 GiB.

**How it showed.** `bench.catalog_reopening --found` was run once each way, and the anonymous memory of the founder and its etcd was sampled each second.
With 450,000 records, in commits of 100, they peaked at 0.8 GiB. With 900,000, in commits of up to 1,000, they peaked at 2.0 GiB for about three seconds. No kill was seen or provoked.

**Cause.** The founder reads all the history that is not yet compacted. The chart sets no limit, and the kubelet does not evict a Pod of this priority, so the defaults alone kill nothing.
But on a node with no memory beyond its Pods' requests, the kernel could kill the founder. Its next start would meet the same history.

**Fix.** The chart requests 4 GiB, and the manual says to set no limit.

**Tried and dropped.** On paper, asking for fragments again. That took minutes (`founding_after_a_flood_takes_minutes`).

**Test.** `test_a_controller_has_room_to_found_a_large_catalog_and_no_limit`. It reads the rendered chart, since the tests' kubelet has no cgroups.

**Cost.** Each controller's node needs 2 GiB more to spare, or the upgrade preempts other Pods there or waits. The peak has no bound, so a larger catalog can still pass the request.

**Scripts.** None.

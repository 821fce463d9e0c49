# A Pod that a killed driver was holding stays barred after a rollback to 0.5.0

The barrier that this entry describes has been [replaced](../container-starts.md), which also ended what it lists as open.

**Found by.** The model that fixed `rollback_leaves_a_pod_barred_for_good`.

**How it shows.** A container waits for its check, the driver is killed, and the release is rolled back before another has started. The container fails with
`CreateContainerConfigError` until its Pod is deleted. It was reproduced on a real kubelet, with a driver that was frozen and so killed by the rollback.

**Cause.** A hold of over a second is a link on the disk, which 0.5.0 does not know.

**Not fixed.** After the kill no code of this release runs on the node, and `helm rollback` runs only the hooks of the release that it returns to. A bar that ended with its driver would start a container
whose check has failed or is unfinished whenever a driver crashes, which is worse and far more likely. No path that the kubelet or 0.5.0 clears by itself can carry the link:
those in the driver's own Pod lose their parent folder too, and the store is not the driver's to write. Setting the link only for the instant of each attempt would narrow the window,
but nothing shows when the kubelet has failed on it, so a slow kubelet would start its container unchecked.

A later look found no new way, and no code was tried. If no driver follows, a barrier that ended by itself would start a container whose check has not passed,
which is the bug `dead_driver_holds_nothing_back`. Of the two, this one costs only time.

**Test.** `test_a_barrier_that_a_killed_driver_had_closed_ends_without_a_successor`, an expected failure.

**Scripts.** None.

# A new Pod read older rot in any copy over 256 MiB

**Found by** an independent test of Pods, by a model.

**How it showed.** A block rotted beneath an idle copy in memory. A new Pod's container started, the pages were reclaimed, and it read wrong bytes.

**Cause.** Only a small copy had its disk read before the first container, and nothing shields a Pod.

**Fix.** Every container waits for the read, whatever the size. See [One read for each container](../one-read-for-each-container.md).

**Test.** `test_the_disk_beneath_a_copy_is_read_before_the_first_container_and_not_before_the_mount` in `tests/unit/policy/agent/test_container_checks.py`.

**Cost.** A warm Pod waits for one read of the disk: 20 s for 140 GB at 7 GB/s. A copy that was fetched for the Pod is not read again.

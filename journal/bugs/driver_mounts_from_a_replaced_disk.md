# A Pod mounted unverified bytes from a replaced disk

**Found by.** A model that tested Kubernetes.

**How it showed.** A new disk was mounted at the store's path, and only the agent's container restarted. The agent verified the
new disk, and the driver mounted the folder of the same name from the old one.

**Cause.** The grant named a path, and each container keeps the disks that it started with.

**Fix.** The driver learns the agent's process from the socket, and clones the mount inside that process's mount namespace. It no
longer has a view of the store of its own.

**Tried and dropped.** Sending the folder's device and inode was rejected on paper. It would refuse the wrong bytes, but no Pod
could start until somebody restarted the driver.

**Test.** `test_a_pod_mounts_from_the_disk_that_the_agent_has_verified` in `tests/system/kubernetes/test_node_changes.py`.

**Cost.** One short-lived thread for each mount. The driver must share the agent's PID namespace, as it does in the chart.

**Scripts.** `driver_mounts_from_a_replaced_disk`.

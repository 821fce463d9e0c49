# A container restarted unchecked while the CSI driver was down

The barrier that this entry describes has been [replaced](../container-starts.md), which also ended what it lists as open.

**Found by.** The model that wrote the check before each container's start, which listed it as a known issue.

**How it showed.** With the driver killed, a copy was damaged and its container crashed. The new container read the wrong bytes.

**Cause.** The lease that holds the kubelet ended with the driver's process.

**Fix.** A lease belongs to an open file, so the driver passes each descriptor to the agent (`protocol/leases.py`). The kubelet then waits, for the kernel's 45 s,
although the driver is dead. A new driver that cannot lease a file takes it that the kubelet waits there. It has the copies checked, and then has the agent close the old descriptor.

**Test.** `test_no_container_restarts_on_damaged_bytes_while_a_killed_driver_comes_back` on a real kubelet, and `test_a_start_waits_for_the_successor_of_a_driver_that_has_died`.

**Cost.** While the driver is dead, a container's start or its write to `/etc/hosts` waits up to 45 s, with no event. The agent has a second socket, and a descriptor for each Pod.

**Still open.** After 45 s, and while the agent is down too, as in an update of the DaemonSet, a container starts unchecked and is checked when they are back
(`test_no_container_restarts_on_damaged_bytes_while_the_driver_is_down`, an expected failure). A hold that ends by itself needs a living process, and the node then has none of ours.
A hold on the disk needs none, but only a driver of 0.6.0 or later can end it. So one bad image, an uninstall or a rollback would keep every server on the node from restarting, without limit.

**Tried and dropped.** A driver that stops closed the barrier of every Pod. On a real kubelet the expected failure then passed. But a Pod on a sound copy could not restart
for as long as no driver ran, and started once one was back. 0.5.0 never opens a barrier, so an ordinary rollback would leave every Pod of the cluster unable to restart, and nothing would show it until one crashed.
A driver that is killed closes nothing, so the gap would also stay for crashes. With no driver on the node, this bug's test asks that a container does not start,
and the test of `killed_driver_bars_a_pod_after_a_rollback` asks that it does. The change becomes sound once no rollback can reach 0.5.0.

**Rejected on paper.** A driver that stops could bar its Pods only if its DaemonSet names a successor that can open them, but that successor's image may never start.
The same chart can also be given the image of 0.5.0. A link through a folder that the agent of 0.5.0 clears would be code only for that release.
A helper outside the Pod's cgroup would be a process on the node that Kubernetes cannot see or remove.

**Scripts.** None.

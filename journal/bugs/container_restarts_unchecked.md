# A Pod's container started on a copy that had not been checked since its mount

The barrier that this entry describes has been [replaced](../container-starts.md), which also ended what it lists as open.

**Found by.** A model that read the manual, which admitted it.

**How it showed.** A copy was damaged under a running Pod, whose container was then killed. The new container read the wrong bytes.
The same was possible during an image pull.

**Cause.** The only check came with the mount, and CSI has no call for a container's start.

**Fix.** The kubelet rewrites a Pod's `etc-hosts` each time that it creates a container, after the pull. The driver holds a kernel lease on
that file (`kubernetes/csi/barrier.py`), so the kubelet waits there while the agent checks the copies (`policy/agent/container_checks.py`).
The kernel ends that wait after 45 s. So after one second, or at a refusal, the path is replaced by a link to nowhere, and the kubelet's
attempt fails before a container exists. The file's time stamp shows a later driver that it has missed a start, which is then checked at once.

That made a new circle: if all replicas crash on a damaged copy, none becomes ready again, and their budget allows no eviction. So a Pod
on a damaged copy that has a container waiting to start is deleted after 5 s, whatever its budget.

A Pod that the driver of 0.5.0 had mounted had no note, so it would have had no guard, and no adoption after the loss of its pin file.
The driver now makes such notes from the agent's list.

A tester then found that a Pod which was being held during a rollback to 0.5.0 stayed barred for good. A driver that stops now puts the file back, unless it knows
that the copy is damaged (`test_a_driver_that_stops_leaves_only_a_damaged_copy_barred`).

Two more finds followed. A held Pod outlived its deletion by up to 45 s, so the driver now lets go once the Pod is deleted (`test_a_pod_whose_container_is_held_can_be_deleted`).
And an agent could not restart while the API server was away, which now held containers too, so it uses its saved rack (`test_a_node_that_has_a_rack_starts_without_the_api_server`).

**Still open.** `dead_driver_holds_nothing_back`, `own_hosts_file_gets_no_check` and `killed_driver_bars_a_pod_after_a_rollback` say what is left, and why.

**Rejected on paper.** With `requiresRepublish` the kubelet calls again, but as far as we know it does not wait for the answer before a
restart. fanotify's permission events need the host's `CAP_SYS_ADMIN`, so the confined kubelet could not test them, and they too end with their
process. Taking the mount away misses a `subPath`, and damage that nobody has found yet. An NRI plugin is the runtime's own hook, but needs containerd 1.7 and its setting.
A FUSE mount beneath the copy could hold the runtime, at the price of a file system of our own.

**Test.** `test_a_container_never_restarts_on_bytes_that_were_damaged_since_the_mount` and `tests/system/kubernetes/test_container_starts.py`, on a real kubelet;
`tests/kubernetes/test_barrier.py` and `tests/unit/policy/agent/test_container_checks.py`.

**Cost.** Each container's start, a sidecar's too, waits for the agent and a check, which is a full read of a copy that is not resident. The fix rests on
how the kubelet writes a file, which Kubernetes does not promise. After an upgrade each running Pod's copies are read once.

**Scripts.** `pod_from_before_the_upgrade_is_never_adopted`, `rollback_leaves_a_pod_barred_for_good`, `held_pod_cannot_be_deleted_for_45_s`, `restarts_wait_for_the_api_server`.

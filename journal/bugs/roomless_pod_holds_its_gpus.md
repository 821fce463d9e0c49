# A Pod on a node with no disk room held its GPUs without limit

**Found by.** A model that read the manual, which admitted it.

**How it showed.** The Pod stayed in `ContainerCreating` with `no_disk_space` for as long as the node's pinned and kept copies stayed.

**Cause.** Kubernetes never moves a bound Pod, and the gate controller did not know why one was waiting.

**Fix.** The agent reports the Pods whose last start failed for lack of room. The gate controller evicts one that has GPUs after five minutes of that,
unless its fetch has begun, and leaves an event with the reason.

**Rejected on paper.** Evicting every bound Pod that has no start would also hit one that never uses its volume.

**Test.** `tests/unit/kubernetes/test_evictions.py`. In one run on a real kubelet the Pod went after 303 s, and one without GPUs stayed.

**Cost.** Such a Pod no longer starts if room comes later than that, and one without an owner is not made again. The next Pod may land on the same node.
The five minutes begin anew when the gate controllers change over or the agent restarts.

**Scripts.** None.

# A Pod ran on with no start after its pin file was lost

**Found by.** A model that tested Kubernetes. The manual admitted the case of the driver's restart.

**How it showed.** The Pod was never adopted if one of its volumes was unused, or if the driver had restarted too. Damage to its
copy would not have got it evicted.

**Cause.** The driver waited for every declared volume, and remembered its mounts only in memory.

**Fix.** One mounted volume is enough. The driver notes each mount in the Pod's own folder before it makes it, and reads the notes
when it starts.

**Tried and dropped.** Listing the node's Pods was rejected on paper, since every node would need the right to list all Pods.

**Test.** `test_a_pod_with_a_volume_that_no_container_uses_is_adopted`, and the case `unknown` of the test of eviction in
`tests/system/kubernetes/test_real_kubelet.py`. The fault suite's `running_unpinned` no longer excuses a driver's restart.

**Cost.** One small file for each mount. Mounts that 0.5.0 made had no note at first: see [the later fix](container_restarts_unchecked.md).

**Scripts.** `unused_volume_blocks_adoption`.

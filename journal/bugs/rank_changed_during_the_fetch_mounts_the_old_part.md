# A Pod that was relabelled during its fetch ran on the old rank's part

**Found by** an independent test of the fixes for Pods, by a model.

**How it showed.** The label went from 0 to 1 some 15 s before the mount, and the container got the files of rank 0.

**Cause.** The driver read the Pod once in each call of the kubelet's, which can last two minutes.

**Fix.** It compares the rank while it waits, and once more just before it mounts. A change fails the call, and the kubelet asks again.

**Test.** `tests/contract/kubernetes/test_changed_ranks.py`.

**Cost.** One more read of the Pod for each mount, if its rank comes from its label.

# A gated Pod was told that no node had room, although Kubernetes had freed the GPUs

**Found by.** A model that ran mixed traffic as Pods. Another traced it.

**How it showed.** After a force-deletion, the next Pod's gate was lifted with `NoRoom`, and Kubernetes placed it without regard to copies.

**Cause.** A Pod's start counts its GPUs, and lasts until its node has unmounted the copy. Kubernetes frees them when the Pod ends or leaves the API.

**Fix.** The gate controller names such Pods in `released`, in the same call as any Pod that came after them. The start keeps its pin, and its count of GPUs becomes 0.

**Tried and dropped.** Nothing else was tried.

**Test.** `test_the_gpus_of_a_pod_that_kubernetes_has_removed_are_free_for_steering`, and `test_a_force_deleted_pod_keeps_its_pin_but_not_its_gpus` with the real API server.
The mixed traffic on 64 nodes was not run again.

**Cost.** One more call, shared by all the Pods that end meanwhile. A Pod that goes while no gate controller leads, or under a leader of 0.5.0, counts until its unmount as before.

**Scripts.** None.

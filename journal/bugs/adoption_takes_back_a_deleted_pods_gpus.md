# A force-deleted Pod's start counted its GPUs again once it was adopted

**Found by.** A model that tested Kubernetes.

**How it showed.** After a declared death, a node with eight free GPUs showed none, and a gated Pod was told that no node had room.

**Cause.** The gate controller said only once that a Pod's GPUs were free, and an adoption starts from the spec in the agent's pin.

**Fix.** Its view of the catalog lists the starts that count GPUs on a node. It frees those that Kubernetes has not counted for 10 s, which also covers a restore and a deletion that it missed.

**Test.** `test_a_start_gives_up_the_gpus_that_kubernetes_does_not_count`.

**Cost.** About 40 bytes for each Pod with GPUs, in a view that is read once a second. For 10 s after an adoption the GPUs still count.

**Scripts.** `adoption_takes_back_a_deleted_pods_gpus`.

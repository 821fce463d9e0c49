# GPUs that a Pod claimed through DRA escaped its quota

**Found by** an independent test of Pods, by a model, in reading the code.

**How it showed.** A Pod with a ResourceClaim for two GPUs counted for none.

**Cause.** Only a Pod's own limits were counted.

**Fix.** The driver reads the Pod's allocated claims before its first mount, and the leader checks whatever that adds to a steered start. The gate controller cannot count them, since a claim that asks for all devices, or for one of several, has no size until it is allocated.

**Test.** `test_gpus_that_a_pod_claims_through_dra_count_against_its_quota` in `tests/system/kubernetes/test_real_kubelet.py`.

**Cost.** Nodes may read ResourceClaims. Such a Pod waits for its quota on its node, and a claim that Pods share counts for each. A GPU is known only by its driver's name.

# A running Pod's start stayed queued

**Found by** an independent test of clients and connectors, by a model.

**How it showed.** A gated Pod listed a volume that no container mounted, and its start waited with no reason.

**Cause.** The kubelet never asks for such a volume, so nobody claimed the start.

**Fix.** The gate of a Pod that mounts none of its volumes is lifted with no start.

**Test.** `test_a_pod_that_mounts_none_of_its_volumes_gets_no_start` in `tests/system/kubernetes/test_gate.py`.

**Cost.** None.

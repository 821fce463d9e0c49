# A waiting Pod stayed `Terminating` after the kubelet had restarted

**Found by.** A model that tested Kubernetes.

**How it showed.** The Pod was deleted while it waited for its copy, and the kubelet then failed to unmount it for ever.

**Cause.** The driver's refusal had a final status, on which the kubelet deletes its record of the volume. A restarted kubelet
still counts the volume as possibly mounted, and needs that record.

**Fix.** Every refusal has the status `ABORTED`, which is not final. The kubelet then unpublishes the volume as usual.

**Tried and dropped.** Nothing else was tried.

**Test.** `test_a_waiting_pod_can_be_deleted_after_the_kubelet_has_restarted` in `tests/system/kubernetes/test_node_changes.py`. The
fault suite's `bad_status` now judges `ABORTED` as it judged the old status.

**Cost.** One more call from the kubelet when a refused Pod is deleted.

**Scripts.** `deleted_pod_stays_terminating`.

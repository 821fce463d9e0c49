# A live Pod's start lost its GPUs while the gate controller could not follow Pods

**Found by.** A model that read the fix of `adoption_takes_back_a_deleted_pods_gpus`, which caused it. It was then reproduced with the real API server.

**How it showed.** The gate controller kept its lease, but was refused the list of all Pods. A Pod that was bound meanwhile had no GPUs in the catalog after 10 s, and never got them back.
So steering would count them as free.

**Cause.** A Pod that the watch had not shown for 10 s was taken to have gone.

**Fix.** The gate controller now asks the API server for that Pod by name. It frees the GPUs only if the answer has no live Pod of that UID.

**Tried and dropped.** Nothing else was tried.

**Test.** `tests/system/kubernetes/test_stalled_watch.py`, with the real API server.

**Cost.** One call for each such Pod every 10 s, and at most 32 a second.

**Scripts.** None.

# A rule purged the version of a Pod that was older than its volume

**Found by** an independent test of the connectors, by a model.

**How it showed.** A queued Pod was made a second before its PersistentVolume, and `retain` purged the volume's version.

**Cause.** The gate controller resolved a Pod's claims only when the Pod changed. It also vouched for its list while a watch was broken.

**Fix.** `kubernetes/gate/volumes.py` looks at a Pod again whenever a volume changes what its claims stand for. An unbound claim names every volume that it could still get, so no watch of claims is needed. While a watch is broken the gate controller answers no question, and nothing that Pods may mount is purged.

**Test.** `test_a_claim_stands_for_the_same_volumes_in_any_order_of_arrival` in `tests/unit/kubernetes/test_needs.py`, and `test_no_version_is_purged_on_a_list_that_may_lack_a_pod` in `tests/system/kubernetes/test_stalled_watch.py`.

**Cost.** The gate controller keeps every live Pod that has a claim. Any Pod with an unbound claim holds back the versions of free volumes that its namespace may mount.

**Scripts.** `retain_misses_a_pod_that_is_older_than_its_volume`

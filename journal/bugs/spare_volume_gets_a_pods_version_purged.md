# A spare PersistentVolume displaced the bound one

**Found by** an independent test of the connectors, by a model.

**How it showed.** A second volume was reserved for a bound claim, and a rule purged the first one's version under a waiting Pod.

**Cause.** The last volume that named a claim was taken for that claim's.

**Fix.** A bound volume, of any driver, outranks those that are only reserved. A Pod that was steered with another team's version has its GPUs checked against the quota again on its node.

**Test.** `test_a_claim_stands_for_the_same_volumes_in_any_order_of_arrival` in `tests/unit/kubernetes/test_needs.py`.

**Scripts.** `spare_volume_gets_a_pods_version_purged`

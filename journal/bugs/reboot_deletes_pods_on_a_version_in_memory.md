# A reboot got Pods on a version in memory deleted as damaged

**Found by** an independent test of Pods, by a model.

**How it showed.** Seconds after its node's return, a Pod with no mount or container was evicted for a damaged copy.

**Cause.** The new agent inherited the Pod's pin, and took the copy that the reboot had emptied for damage beneath that Pod.

**Fix.** A starting agent looks for each inherited volume in the tables of mounts. A Pod with no mount keeps no broken copy in place and is never marked. Its start ends with `machine_restarted`, and it claims another, on the rebuilt copy. That covers any copy that a reboot has lost or torn.

**Test.** `test_a_copy_that_lost_a_file_counts_against_its_pod_only_if_that_still_has_a_mount` in `tests/unit/policy/agent/test_pods.py`.

**Cost.** One more reading of the tables of mounts when the agent starts.

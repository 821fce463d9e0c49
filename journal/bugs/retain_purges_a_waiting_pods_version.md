# `retain` purged the version of a Pod that waited for a node

**Found by** an independent test of Pods, by a model. Script: `retain_purges_a_waiting_pods_version`.

**How it showed.** After `kubectl drain`, the next Pod was `Pending`, and the rule purged its tag.

**Cause.** Only live starts counted as uses, and a Pod has none while it waits.

**Fix.** The gate controller keeps a list of the versions that Pods name in the catalog. A version stays on it for 20 s after its last Pod, for a successor. Before a rule retires a version that any namespace may mount, it commits a question and waits for the gate controller to answer it with a new list. A named version also refuses `purge`.

**Test.** `tests/unit/kubernetes/test_needs.py`, `tests/unit/policy/test_needs.py`, and the step `pods` of `python -m tests.simulation --upheavals`.

**Cost.** A rule's turn takes up to a second longer for such versions, and takes none of them while the gate controller is away. A workload that is scaled to zero has no Pod, and so keeps nothing.

# A deleted Node whose agent still ran kept its key

**Found by.** A model that tested Kubernetes.

**How it showed.** Ninety seconds after its Node was deleted the machine was ready, and it fetched a new version.

**Cause.** By design, only a silent machine was forgotten.

**Fix.** The gate controller describes such a machine as having no Node, and forgets it after 30 s. A machine that answers and has
a Node is still refused.

**Tried and dropped.** Nothing else was tried.

**Test.** `test_a_machine_that_still_answers_is_forgotten_once_its_node_stays_deleted` in `tests/system/kubernetes/test_gate.py`.

**Cost.** The gate's token can now remove a Kubernetes node that answers, by stating that its Node is deleted. The two promises
could not both hold, since only that token speaks for Kubernetes.

**Scripts.** `deleted_node_keeps_its_key`.

# A new host's taint was removed because the old host's agent answered

**Found by.** A model that tested Kubernetes.

**How it showed.** A new host took a deleted Node's name. A Pod was bound to it at once, and waited 34 s for its agent to enrol.

**Cause.** Any machine of that name that answered counted as the node's own.

**Fix.** The taint goes at once only from a Node that has enrolled. Any other must first have its driver for 10 s, and no pending request to enrol.

**Test.** `test_a_taint_stays_while_the_agent_that_answers_may_be_another_hosts`.

**Cost.** A host that keeps its key and registers its Node again stays tainted 10 s longer. A new host whose agent asks over 10 s after its driver has registered still loses its taint early.

**Scripts.** `taint_lifted_on_the_old_hosts_word`.

# A Pod's start stayed `stopping` with no reason

**Found by.** A model that tested Kubernetes, as a lead.

**How it showed.** `weightline stop` on a Pod's start left it `stopping` for as long as the Pod ran, and nothing said why.

**Cause.** Only the kubelet can end a Pod's pin, and the agent passed over the order in silence.

**Fix.** The agent reports that the Pod still has the copy mounted, and that deleting it ends the start.

**Tried and dropped.** Nothing else was tried.

**Test.** `test_a_pods_start_that_was_told_to_stop_says_what_it_waits_for` in `tests/unit/policy/agent/test_pods.py`.

**Cost.** None.

**Scripts.** None.

# A Pod whose rank was corrected was deleted as damaged

**Found by** an independent test of Pods, by a model.

**How it showed.** It mounted part 1 under a pin of part 0, and that mount was taken for a stray.

**Cause.** The agent kept the first call's versions, but granted the folder that the last call named.

**Fix.** Before its first mount, a Pod that asks for other copies gives up its start and claims anew. After it, the call is refused with that reason.

**Test.** `test_a_waiting_pod_that_asks_for_another_copy_is_granted_only_that_one` in `tests/unit/policy/agent/test_pods.py`.

**Cost.** None.

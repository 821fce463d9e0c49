# Replacements were stacked on one machine

**Found by** a model that checked its record of clients' requests, and by one that tested deployments.

**How it showed.** After a drain, a machine's crash or a roll of `--with`, both replicas of a deployment sat on one machine beside empty ones.

**Cause.** Spreading counted the replicas that were being replaced, and did not tell releases apart by their labels or further versions.

**Fix.** It counts only replicas that stay, and keys them by the whole release.

**Test.** `test_a_replacement_does_not_join_the_surviving_replica`, `test_rolls_of_an_adapter_keep_replicas_spread` in `tests/unit/policy/scheduler/test_small_deployments.py`. The simulation in `tests/support/simulation/small_rolls.py` also finds it in the earlier code.

**Cost.** Such a replacement may have to fetch.

**Scripts.** `drain_stacks_replicas`, `adapter_roll_stacks_replicas`

The second script passes an adapter that its runtime never uses, which was [refused for a while](unused_with_is_refused.md). It now passes unchanged.

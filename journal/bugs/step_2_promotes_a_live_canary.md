# The restore runbook's `scale` promoted a canary while an earlier one drained

**Found by** an independent test of restores, by a model.

**How it showed.** v3 was a canary of 1, and a server of the rolled-back v2 was draining at the restore. `scale --version v3 --replicas 3` moved all three replicas to v3.

**Cause.** The server of v2 made the copied wish stale, and setting a stale deployment's version drops its canary and its halt.

**Fix.** That of [the count that kept a rolled-back release](count_keeps_only_the_rolled_back_release.md): a copied wish accounts for the releases in its history.

**Test.** `test_a_server_that_was_draining_costs_no_canary_its_limit` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** None.

**Scripts.** `step_2_promotes_a_live_canary`.

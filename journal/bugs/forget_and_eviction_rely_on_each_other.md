# `forget` and an eviction relied on each other's copy

**Found by** a model that tested the [new check of `forget`](drain_wait_leaves_last_copy.md), which caused it. Script: `forget_and_eviction_rely_on_each_other`.

**How it showed.** One machine vouched for a version while the other was being forgotten. It then needed room, the leaving machine vouched in turn, and both copies went.

**Cause.** A machine that was being forgotten without a drain still counted as one that stays.

**Fix.** A holder's word counts only if the leaving machines were draining before it was asked. `forget` drains them when it needs that word, and asks again. A controller accepts a holder's answer only after its mirror has caught up.

**Test.** `test_nobody_relies_on_a_machine_that_is_forgotten_on_the_strength_of_another` in `tests/system/origin/test_departures.py`.

**Cost.** A `forget` that is refused after that step leaves the machines drained. Each vouched eviction costs one read of the catalog's revision.

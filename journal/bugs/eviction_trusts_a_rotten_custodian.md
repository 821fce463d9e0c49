# The only good copy was evicted in favour of a rotten custodian

**Found by** an independent test of the admitted faults, by a model. Script: `eviction_trusts_a_rotten_custodian`.

**How it showed.** Two machines held a version, and one copy and the origin's file rotted. The other machine evicted its copy for a start, and no node had the published bytes.

**Cause.** Beside one or two custodians, an eviction needed only a look at the origin. Nobody read any bytes.

**Fix.** It now needs [the origin's proof, or a custodian's new read](../no-eviction-on-a-look.md).

**Test.** `test_while_the_origin_hashes_a_copy_goes_only_once_a_custodian_has_found_its_own_right` in `tests/unit/policy/test_custody.py`, and the simulation of losses, which no longer excuses this.

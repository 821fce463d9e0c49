# The delta that was all that was left of a version was evicted

**Found by** an independent test of copies and custody, by a model.

**How it showed.** A version had left memory, `verify` found its loss, and a start then evicted its delta.

**Cause.** Nothing counted a base and a delta as a version.

**Fix.** The agent reports such versions as `latent`. Evicting any of their sources needs a look at the origin, and the leader has a lost one made again.

**Test.** `test_a_lost_release_is_made_again_from_its_base_and_delta_and_then_kept` in `tests/unit/policy/test_in_memory.py`.

**Cost.** While the origin is away, such a base goes only if its versions have custodians.

**Scripts.** `last_delta_is_evicted_after_a_known_loss`

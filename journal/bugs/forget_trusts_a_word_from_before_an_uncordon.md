# `forget` relied on a holder's word from before an `uncordon`

**Found by** a model that tried to break the agent's fixes. Script: `forget_trusts_a_word_from_before_an_uncordon`. No release had it.

**How it showed.** A machine was drained, put back to work, vouched for its holder, and was drained and forgotten, all within 10 s. The holder then evicted the last copy.

**Cause.** [Keeping a holder's word](forget_misses_a_copy_that_arrives_late.md) between rounds did not notice a return to work between two of them.

**Fix.** Each return to work voids the words, and any round that is under way.

**Test.** `test_a_holder_is_asked_again_if_the_machine_has_been_back_at_work` in `tests/system/origin/test_departures.py`.

**Cost.** The holders read again.

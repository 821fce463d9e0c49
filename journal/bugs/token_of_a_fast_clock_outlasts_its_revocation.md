# A token that was made under a fast clock outlasted its revocation

**Found by** an independent test of teams, by a model. Script: `token_of_a_fast_clock_outlasts_its_revocation`.

**How it showed.** During a cut, a site whose clock was 60 s ahead made a token anew. Another site revoked that name a second later, and the token worked after the cut.

**Cause.** A revocation ended the tokens whose `made_at` was earlier, by two sites' clocks.

**Fix.** A token records the revocations that were known when it was made, and [every other one ends it](../revocations-that-last.md).

**Test.** `test_it_ends_a_token_that_its_site_had_yet_to_hear_of` in `tests/unit/policy/scheduler/test_revocations.py`.

**Cost.** A token that is made on one side of a cut ends if its name is revoked on the other, even earlier in that cut. What 0.7.0 made or revoked is still ordered by the clocks.

# A site that returned as a guest kept a token that the fleet had revoked

**Found by** an independent test of the fixes to guests' tokens, by a model.

**How it showed.** A trusted site was removed, the fleet revoked every token, and the site joined again as a guest. It still accepted the fleet's tokens from before its removal.

**Cause.** A guest applied a revocation from before its join only to the tokens of its new seat.

**Fix.** It applies it to the fleet's own tokens too.

**Test.** The story `a_site_that_returns_as_a_guest_ends_the_fleets_revoked_tokens` in `tests/support/simulation/guest_stories.py`.

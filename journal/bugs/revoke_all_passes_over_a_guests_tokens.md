# `tokens --revoke-all` passed over a guest's tokens

**Found by** an independent test of sites, by a model.

**How it showed.** An admin made an admin token with `--site GUEST`. `tokens --revoke-all` said that it had revoked every named token, and the guest went on accepting that one.

**Cause.** A guest keeps tokens of its own, and was told of no revocation. Only trusted sites were named as not having heard. A guest also tried to tell the trusted sites of its own tokens and quotas, and then said that they would hear later.

**Fix.** The fleet's revocations of every token, which name no token, go to each guest at once and with every comparison of rulings. A guest records them in its own scope, so they end each token that it made without knowing of them. A guest that has not answered is named. What a guest made before its join is ended only by a revocation after that join, going by the two clocks.

**Cost.** If the fleet revoked all its tokens under 0.9.0, a guest hears of that at its upgrade, and ends the tokens that it has made since.

**Test.** The stories on tokens of `tests/support/simulation/guest_stories.py`.

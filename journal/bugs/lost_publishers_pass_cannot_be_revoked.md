# The pass of a token that a restore had lost could not be revoked

**Found by** an independent test of the operator's tools, by a model. Script: `lost_publishers_pass_cannot_be_revoked`.

**How it showed.** The API refused the token, and `token --revoke` found none of that name. Its pass went on reading weights.

**Cause.** A revocation needs the token's hash, which only the lost record had.

**Fix.** A controller notes each holder at the origin before it gives a pass. It suspends the holders that it does not know, within about a second of a new generation or of a change to the admin tokens, and every minute. That includes the holders of a cluster from which it has taken over.

**Test.** `test_a_pass_ends_while_its_token_is_lost_and_no_other_does` in `tests/system/origin/test_pass_holders.py`.

**Cost.** A publish with a pass makes one more round trip to the origin. An origin of 0.7.0 ignores suspensions, and a pass that 0.7.0 gave is not noted. Both last two days at most.

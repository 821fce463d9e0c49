# A cluster that joined revoked a token from before the fleet's upgrade

**Found by** an independent test of the fixes to names and tokens, by a model. Script: `joiner_revokes_an_upgraded_fleets_token`.

**How it showed.** A token that 0.7.0 had made got 401 once a new cluster joined that had made and revoked a namesake.

**Cause.** A token of 0.7.0 has no scope, so any later revocation of its name ended it, even one whose scope was another cluster's.

**Fix.** Such a token counts as the fleet's, so only a revocation in the fleet's scope, or one by 0.7.0, is compared with it by the clocks. A joiner's own token of 0.7.0 still ends if the fleet has revoked that name since it was made.

**Test.** The story `a_joiners_revocation_spares_a_token_from_before_the_upgrade` in `tests/support/simulation/fleet_stories.py`.

**Cost.** None.

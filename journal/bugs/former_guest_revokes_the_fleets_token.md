# A guest that became a trusted site revoked the fleet's token

**Found by** an independent test of the fixes to names and tokens, by a model. Script: `former_guest_revokes_the_fleets_token`.

**How it showed.** A guest revoked its own `autoscaler`, and later joined as a trusted site. The fleet's token of that name got 401.

**Cause.** A guest's revocations had the fleet's scope, although the fleet never hears of them. So each of the fleet's tokens had been made unaware of them.

**Fix.** A guest has a scope of its own for each tenure, as a removed site has.

**Test.** The story `what_a_guest_revoked_spares_the_fleets_token_once_it_is_trusted` in `tests/support/simulation/fleet_stories.py`.

**Cost.** None.

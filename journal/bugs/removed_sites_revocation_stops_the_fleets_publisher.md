# A removed site's revocation stopped the fleet's publishers

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A removed site revoked all its tokens. One that was still valid in the fleet could no longer upload to Weightline's own origin.

**Cause.** A pass's holder depended only on the token, so both sides revoked the same one.

**Fix.** A removed site gives out passes under holders of its own, and revokes only those.

**Test.** `a_removed_site_revokes_only_its_own_passes` in `tests/support/simulation/fleet_stories.py`.

**Cost.** A pass from before the removal is the fleet's to revoke, and otherwise lasts up to two days. A cluster that was taken over still shares holders with its heir.

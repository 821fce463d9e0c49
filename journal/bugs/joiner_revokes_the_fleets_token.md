# A cluster that joined revoked the fleet's token of a name that it had once used

**Found by** an independent test of teams, by a model. Script: `joiner_revokes_the_fleets_token`.

**How it showed.** A lone cluster made and revoked a token called `autoscaler`, and joined. The fleet's token of that name got 401.

**Cause.** A revocation applied to a name, wherever either was made.

**Fix.** Tokens and revocations carry the fleet or lone cluster in which they were made. Outside that, a revocation ends only the tokens that its cluster knew.

**Test.** `test_it_spares_a_namesake_in_a_fleet_that_its_cluster_joins_later` in `tests/unit/policy/scheduler/test_revocations.py`.

**Cost.** None.

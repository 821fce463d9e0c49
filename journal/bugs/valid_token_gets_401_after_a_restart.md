# A restarting controller answered 401 to a valid token

**Found by** an independent test of a record of clients' calls, by a model. Script: `valid_token_gets_401_after_a_restart`.

**How it showed.** Just after its restart, a controller refused a token whose secret the caller had made.

**Cause.** It caught up before refusing only if the secret began with `wl_`.

**Fix.** It catches up before it refuses any token.

**Test.** `a_restarted_controller_knows_a_token_with_any_secret` in `tests/simulation/test_fleet_stories.py`.

**Cost.** While the catalog is away, a wrong token gets 503 and not 401.

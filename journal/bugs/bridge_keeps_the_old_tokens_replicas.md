# A stream kept the token with which it began

**Found by** an independent test of the connectors, by a model.

**How it showed.** A bridge that was given a team's token went on showing every team's replicas. Its saved list kept the old token's digest, and was refused after a restart.

**Cause.** A client's stream read the cluster file only when it connected.

**Fix.** A stream connects again when the token changes. That brings the whole list, which is then saved anew.

**Test.** `test_it_shows_only_what_its_token_may_see` in `tests/system/bridge/test_restarts.py`.

**Scripts.** `bridge_keeps_the_old_tokens_replicas`, `new_token_voids_the_saved_list`

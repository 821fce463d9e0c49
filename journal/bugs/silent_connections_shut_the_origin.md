# Connections that sent nothing kept machines from the own origin

**Found by** an independent test of the system's limits, by a model.

**How it showed.** Beside 4,200 silent connections, a cold start still waited with `origin_unavailable` after 20 s.

**Cause.** Every accepted socket counted towards the 4,096 connections, and a quiet one kept its place for 30 s or more, whether or not it had ever shown a token.

**Fix.** At most 1,024 connections may be without a valid token. At that limit, or when all connections are taken, [the oldest give way](../bounds-of-the-origin.md).

**Test.** `test_connections_that_show_no_token_give_way_and_others_do_not` in `tests/contract/origin/test_bounds.py`.

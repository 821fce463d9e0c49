# In an upgrade an agent got a token that the old origin refuses

**Found by** a model that tested the operator's tools.

**How it showed.** With controllers upgraded and the own origin still of 0.4.0, an agent that renewed while the origin was briefly away could fetch nothing from it.

**Cause.** A controller first asked the origin which tokens it takes when an agent renewed.

**Fix.** It asks from its start on, until the origin answers. If the origin has been away ever since the controller started, a machine's token is still handed out, since the standing token must not leak. An origin of 0.5.0 takes that, so the upgrade from 0.5.0 is not affected.

**Test.** `test_an_older_origin_is_recognised_before_any_agent_renews` in `tests/system/origin/test_machine_tokens.py`.

**Cost.** Two requests to the origin at each start of a controller.

**Scripts.** `upgrade_hands_out_refused_origin_token`

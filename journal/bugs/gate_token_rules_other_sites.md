# One site's gate token could change another site's Kubernetes settings

**Found by.** An independent test of the clients, by a model.

**How it showed.** With `?site=`, it allowed every version to every namespace of the other site.

**Cause.** Calls of every role were forwarded.

**Fix.** A gate token's are refused.

**Test.** `test_a_gate_token_rules_only_its_own_site`.

**Cost.** None that is known.

# An agent's renewal undid a withdrawn `checks_itself`, and a last copy went beside rot

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The operator set the option to `false` under `[origin.options]` on the controller and the agent, as the guide says. The agent rewrote its file with `true`. After its next restart it evicted the only good copy with no check, while `status` said that the store did not check itself.

**Cause.** Each renewal replaces an agent's `origin` with the controller's `agent_origin`, which had its own copy of the option. A `true` that was added as the guide says was dropped in the same way.

**Fix.** Agents are given the option from the controller's `origin`, unless `agent_origin` says `false`. An agent's own `false` outlasts a renewal, so the order of the edits does not matter.

**Test.** `tests/system/install/test_trust_in_the_store.py`.

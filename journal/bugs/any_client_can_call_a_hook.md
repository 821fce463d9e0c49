# Any client of a server's port could call its `http` hooks

**Found by** a model that reviewed the known issues.

**How it showed.** The calls that change a server's weights lie on the port that answers requests, and the server had no way to tell the keeper from a client.

**Cause.** Hooks sent no credentials.

**Fix.** `{hook_token}` is a random secret for each server, which its POSTs carry. Only the server can refuse a call, since the agent is not in the path of its traffic, so the agent warns of a runtime that gives none. Refusing such runtimes would have stopped agents at the upgrade, and would not close a path that the engine opens anyway. The shipped runtimes use a private socket.

**Test.** `test_only_the_keeper_knows_a_servers_token_and_the_next_agent_does_too` in `tests/contract/agent/test_hooks.py`.

**Cost.** None. An engine that checks no token stays open.

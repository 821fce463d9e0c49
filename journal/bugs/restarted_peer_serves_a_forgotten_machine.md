# A restarted agent served a forgotten machine

**Found by** a model that tested the guards and credentials.

**How it showed.** With the controllers away, an agent that had restarted handed weights to a revoked key.

**Cause.** The list of revoked keys was only in memory, and the peers' port opened before it had come.

**Fix.** An agent serves no peer until a controller has sent the list. A list on disk would have missed whoever was forgotten while the agent was down.

**Test.** `tests/system/install/test_forgotten_peer.py`.

**Cost.** An agent that restarts while no controller answers feeds no peer until one does. Fetches use other holders or the origin.

**Scripts.** `restarted_peer_serves_a_forgotten_machine`

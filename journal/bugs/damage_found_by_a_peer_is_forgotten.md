# A read that was under way cleared a peer's complaint

**Found by** a model that tested the agent. Script: `damage_found_by_a_peer_is_forgotten`.

**How it showed.** A byte went bad behind a pin's read. A peer complained and the agent confirmed it, and the pin was granted all the same.

**Cause.** The complaint did not cancel reads that had begun before it.

**Fix.** It cancels every read of that file, and they begin again.

**Test.** `test_a_peers_complaint_is_not_cleared_by_a_read_that_began_before_it` in `tests/unit/policy/agent/test_last_check.py`.

**Cost.** The read is repeated. The copy still leaves the catalog only when a read has found it wrong, since the fault may be in its chunk list.

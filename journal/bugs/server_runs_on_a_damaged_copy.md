# A server outside a deployment ran on after its copy was found damaged

**Found by** a model that reviewed the known issues.

**How it showed.** The start stayed `running` with a reason, and a caller that held its endpoint went on getting answers.

**Cause.** Nothing would replace such a server, so its end was left to its owner. That put availability before a right answer.

**Fix.** It is stopped and `failed`, unless its start says `keep_if_damaged`. A `pin` stays, since ending it would stop no server and would let the repair change the files under one. Pods were evicted already.

**Test.** `test_a_server_on_wrong_bytes_is_stopped_with_a_reason` in `tests/unit/policy/agent/test_known_damage.py`, and the random lives of an agent.

**Cost.** A server that read the right bytes long before is stopped too, and its owner must start another.

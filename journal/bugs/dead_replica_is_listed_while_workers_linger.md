# A dead replica stayed among the endpoints while its workers lingered

**Found by** a model that read the launcher against the target for a standby's activation.

**How it showed.** A server whose workers outlive it, as vLLM's may, was offered to routers for a second after its death, and its standby waited as long.

**Cause.** An agent tells of an exit once all processes have gone, and explains a slow one only after a second.

**Fix.** For a deployment's replica of one machine that ends unasked, it explains after 0.2 s. A group keeps the second, since its first reason is final and the later one names the cause from the server's output.

**Test.** `test_a_replicas_death_is_told_at_once_while_its_worker_lingers` in `tests/contract/agent/test_endings.py`.

**Cost.** One more commit for an exit that takes between 0.2 and 1 s.

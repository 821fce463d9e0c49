# A group could meet at an earlier group's port

**Found by** a reading of the code, by a model.

**How it showed.** A member on a machine that was cut off went on calling a `{head_port}` that had passed to a new group.

**Cause.** Each port was drawn at random.

**Fix.** An agent gives out the ports of its last 2,000 groups only when no other is free.

**Test.** `tests/contract/agent/test_ports.py`.

**Cost.** An agent that restarts forgets them, so a runtime that must never meet a stranger still compares `{start_id}`.

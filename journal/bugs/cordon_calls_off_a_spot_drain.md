# `cordon` called off a spot machine's drain

**Found by** an independent test of the commands and the client, by a model.

**How it showed.** The deadline was gone, and the only replica stayed on the machine.

**Cause.** Any duty replaced any other.

**Fix.** A cordon leaves a drain as it is. A machine that announced its own end comes back cordoned.

**Test.** `tests/unit/policy/scheduler/test_deadlines.py`.

**Cost.** To turn a drain into a cordon, use `uncordon` and then `cordon`.

# An adopted server counted as restarted

**Found by** an independent test of replicas, by a model.

**How it showed.** A machine was declared dead during a restart. Its old server was adopted, and the deployment showed as settled.

**Cause.** The restart was only a mark on each start, and an adoption makes a new start.

**Fix.** The restart is an edition in the spec, which the machine reports. See [the design](../restart-editions.md).

**Test.** `tests/unit/policy/scheduler/test_returns.py`, and `tests/simulation/scheduler/test_restored_wishes.py` for a restore.

# Standbys put all replicas on one machine

**Found by** an independent test of daily use, by a model.

**How it showed.** In a busy fleet, a deployment with one standby grew from 1 replica to 6, all on one machine, while two others were idle.

**Cause.** Idle machines were closed to standbys before the spreading had a say.

**Fix.** The spreading comes first, and counts replicas and standbys together. See [the design](../standbys-as-replicas.md).

**Test.** `tests/unit/policy/scheduler/test_standbys.py`.

# A roll to a lost version kept restarting good replicas

**Found by** an independent test of the core, by a model.

**How it showed.** The roll stopped a replica, failed with `origin_changed`, started the old release again, and stopped that too, without end.

**Cause.** Nothing asked whether the catalog already knew the version to be lost.

**Fix.** `Supply` holds the roll, and the deployment shows `origin_changed`. It is not called halted, since another site or a delta may yet supply the version.

**Test.** `tests/unit/policy/scheduler/test_supply.py`.

**Cost.** A loss that nobody has found yet can cost one round of `max_unavailable`, where no disk holds both versions.

# A start failed with `origin_changed` while the only holder's agent restarted

**Found by** a model that tested the machines.

**How it showed.** The origin had lost a file, and the only holder was down for 10 s. A start that came in that time failed for good within a second. The next one ran.

**Cause.** A silent machine is in no fetch plan, so [the fetch's wait for a holder](start_fails_beside_a_sound_holder.md) did not apply. Each machine gave up at once, and the scheduler ran out of machines.

**Fix.** While every living holder of such a version is silent, its start waits without a machine, and its reason names the holder. The rule reads only the catalog and who is silent, so it holds after a failover.

**Tried and dropped.** Nothing else was tried.

**Test.** `tests/unit/policy/scheduler/test_silent_holders.py`.

**Cost.** If the holder never returns, the start fails after up to `stall_timeout_s`, and not at once. It holds no GPUs meanwhile, so others may take them. A Pod that has its node already still fails at once.

**Scripts.** `start_fails_while_the_holder_restarts`.

# A replica with a stuck worker was never replaced

**Found by** a model that read public reports of such failures.

**How it showed.** A server crashed while one of its workers was stuck in the kernel. Its deployment served nothing for 60 s beside a free machine.

**Cause.** A replica was replaced only when it ended or its machine fell silent.

**Fix.** The leader lists it in the deployment's `stuck` once its agent says `unkillable`, or once its server has been ending for 15 s. That covers a container that will not stop, and a server that was never ready. It counts as one failure, so a release that leaves stuck workers is paused and rolled back before it fills the fleet.

**Test.** `test_a_replica_whose_processes_will_not_end_is_replaced` in `tests/unit/policy/scheduler/test_small_deployments.py`. The simulation in `tests/support/simulation/small_rolls.py` also finds it in the earlier code.

**Cost.** A new optional field. The start stays `running` with its reason until its processes end, so `counts` can exceed the count.

**Scripts.** `stuck_worker_is_never_replaced`

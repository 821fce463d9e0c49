# The benchmark of bursts hid most of a wait

**Found by.** A model that timed each phase of `sole-victims`.

**How it showed.** The workload reported 2.2 floors where replicas that keep running wait 4.7.

**Cause.** It stopped each replica one floor after it was ready. Starts that still waited then moved to those machines, which had the copy.

**Fix.** Replicas run for 20 floors, and a run ends once all are ready.

**Test.** `test_no_replica_of_a_burst_ends_while_another_may_wait`, in `tests/simulation/workloads/test_simulator.py`.

**Cost.** None.

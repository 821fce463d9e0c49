# A restore brought back an old drain

**Found by** a model that tested the operator's tools.

**How it showed.** Servers that were started after a machine's `uncordon` were adopted and then stopped.

**Cause.** The founder left `Duty.DRAINING` as the backup had it.

**Fix.** After `restore` or `accept-loss`, the founder turns each drain into a cordon, also one that is kept in an enrolment.

**Test.** `test_an_old_drain_comes_back_as_a_cordon` in `tests/system/catalog/test_restoring.py`.

**Cost.** A drain that is still wanted must be repeated.

**Scripts.** `restore_stops_servers_of_old_drain`

# After a long cut, a deleted deployment's server drained for only 5 s

**Found by** an independent test of the scheduler, by a model.

**How it showed.** A deployment with a drain period of 30 s was deleted while its machine was dead. Its server ended 7 to 11 s after the cut healed.

**Cause.** The period went with the record.

**Fix.** The tombstone keeps it, for servers that come back and for those that are found after a restore. The test had asserted the 5 s for a period of 10 s, and now asserts the period.

**Test.** `test_the_servers_of_a_deleted_deployment_only_drain` in `tests/unit/policy/scheduler/test_returns.py`.

**Cost.** None.

**Scripts.** `deleted_deployments_lost_server_gets_a_short_drain`.

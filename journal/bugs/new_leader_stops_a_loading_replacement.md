# A new leader stopped the loading replacement of a silent replica

**Found by** a model that read the scheduler's code.

**How it showed.** Only in a test of the scheduler; it has no script. After a failover, the replacement of a replica on a silent machine was stopped while it loaded.

**Cause.** A leader that has just started times the silence anew, so the silent replica counted again, and outranked the loading one as the surplus was trimmed.

**Fix.** A replica that does not answer never displaces one that is starting.

**Test.** `test_a_new_leader_keeps_the_loading_replacement_of_a_silent_replica` in `tests/unit/policy/scheduler/test_small_deployments.py`.

**Cost.** After a scale-down, a loading replica may stay until a silent one answers or has been silent for 15 s.

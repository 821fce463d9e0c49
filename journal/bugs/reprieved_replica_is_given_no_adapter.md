# A replica whose stop was called off got no adapter for two minutes

**Found by** an independent test of the core, by a model. Script: `reprieved_replica_is_given_no_adapter`.

**How it showed.** A count fell and came back during a handover. When the other replica's machine died, the spared one served on without the adapter.

**Cause.** Only a timer told the attachments that a deployment no longer wanted the stop.

**Fix.** Each pass of the deployment says which stops it still wants, and a handover ends 3 s after it has ceased to.

**Test.** `tests/unit/policy/scheduler/test_kept_adapters.py`.

**Cost.** None.

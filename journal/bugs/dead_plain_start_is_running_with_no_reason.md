# After a power cut, a dead server outside a deployment was shown as well

**Found by.** A model that used the real programs under faults.

**How it showed.** For over 4 s after the catalog reopened, reads showed a start as `running` with no reason, although its machine was off.

**Cause.** Only deployments' replicas were in doubt after an outage.

**Fix.** Every running start is, in `explain` and the console's list too. Lists of endpoints still wait only for deployments. A site names
its doubted starts beside its answer to another site, which shows the doubt but never commits it, since no event would take it back.

**Test.** `test_after_a_power_cut_no_read_shows_a_dead_replica_as_well`, and the story
`after_a_power_cut_elsewhere_no_read_shows_a_dead_server_as_well`.

**Cost.** A read of such a start can take up to 4 s longer just after an outage.

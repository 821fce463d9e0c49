# After a power cut, a dead server was shown as `running` with no reason

**Found by.** An independent check of clients' records under faults, by a model.

**How it showed.** For 4 s after the catalog reopened, reads of a replica showed it as well, although its machine was off.

**Cause.** Only the lists of endpoints knew which replicas had not been reported since.

**Fix.** A read or list of starts that includes such a replica waits for its report as those do, and gives it a reason if none has come.

**Test.** `test_after_a_power_cut_no_read_shows_a_dead_replica_as_well`.

**Cost.** Such a read can take up to 4 s longer just after an outage.

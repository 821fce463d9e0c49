# A power cut was reported as an earlier run's crash

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** A replica that had been launched again failed with `server_exited` and its first run's status.

**Cause.** The first run's exit marker stayed on the disk.

**Fix.** A keeper deletes its start's earlier markers at the launch, and syncs that.

**Test.** `test_a_power_cut_is_not_blamed_on_an_earlier_run`.

**Cost.** None.

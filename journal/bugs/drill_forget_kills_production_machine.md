# A `forget` in a standby's drill killed that machine's servers in production

**Found by** a model that tested the operator's tools.

**How it showed.** A standby on production's origin restored a backup, and forgot a machine. At production's next `accept-loss` that machine's server was killed and its key revoked.

**Cause.** The standby went on under production's cluster id, so both wrote to one list at the origin. Since [an earlier fix](forgotten_machine_returns_in_new_cluster.md), `forget` there revoked production's live key too.

**Fix.** A cluster that takes over keeps its own id, and copies the lost cluster's facts into its own list. That list names the clusters that it took over from, and when (`took_over`), in place of `keys_since`. A backup is a lost cluster's if it names one of those, so generations are no longer compared. Production reads nothing that the standby decided. A third cluster inherits the facts of the clusters that took over after its backup was made. It leaves out the revocations of one that never had a machine. The rules are in `etcd/takeover.py`.

**Tried and dropped.** Folders named by a certificate's serial, on paper, since serials change. Undoing the earlier fix, on paper, since that would have left the two other bugs of the same cause.

**Test.** `test_a_drill_changes_nothing_in_production` in `tests/system/catalog/test_drills.py`, and `tests/catalog/test_takeover_facts.py`.

**Cost.** `lasting.json` has other optional fields, and loses one that no release wrote. A cluster's backups after a takeover name its own id, so the cluster that it took over from refuses them while it has versions. That cluster cannot tell a real takeover from a drill, so if it is brought back with its own backup it expects the machines' old keys. A drill that enrolled a machine counts as a real takeover for any backup that is older than it. The order of a backup and a takeover is taken from two clusters' clocks. A standby that 0.5.0 restored still has production's id. A purge in a drill still deletes the origin's files, and a version that production saves again from the origin is still retired if any cluster retired it.

**Scripts.** `drill_forget_kills_production_machine`

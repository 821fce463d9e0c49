# Around an upgrade, a restore loaded a deleted deployment's adapter into its namesake's server

**Found by** an independent test of an operator's tools, by a model.

**How it showed.** The deployment had been made anew with another model, whose running server got the old model's adapter.

**Cause.** Only a machine's wish with a later id showed the deletion. Release 0.7.0 has neither wishes nor ids.

**Fix.** The restored record takes the id that the lasting facts have. If the backup is from before the upgrade and the release has changed, its attachments spread only once a replica is found with them, and are dropped if the replicas lack them.

A later test showed two mistakes in the first fix. It counted a silent machine's record as a replica that was found, and it doubted every deployment that 0.7.0 had made, however late the backup.

**Test.** The two last tests of the file below, and `test_a_running_namesake_keeps_its_own_and_gets_none_of_the_backups` in `tests/simulation/scheduler/test_restored_attachments.py`.

**Cost.** With such a backup, an attachment whose only holders have ended since the backup can be dropped.

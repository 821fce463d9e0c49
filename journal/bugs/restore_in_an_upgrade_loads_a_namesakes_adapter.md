# Around an upgrade, a restore loaded a deleted deployment's adapter into its namesake's server

**Found by** an independent test of an operator's tools, by a model.

**How it showed.** The deployment had been made anew with another model, whose running server got the old model's adapter.

**Cause.** Only a machine's wish with a later id showed the deletion. Release 0.7.0 has neither wishes nor ids.

**Fix.** The restored record takes the id that the lasting facts have. If there is none and the release has changed, its attachments spread only once a replica is found with them, and are dropped if the replicas lack them.

**Test.** `test_a_running_namesake_keeps_its_own_and_gets_none_of_the_backups` in `tests/simulation/scheduler/test_restored_attachments.py`.

**Cost.** For a deployment that 0.7.0 made, an attachment whose only holders have ended since the backup can be dropped.

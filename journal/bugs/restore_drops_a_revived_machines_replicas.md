# After a restore, `endpoints` was empty if the replicas' machine was dead in the backup

**Found by** an independent test of restores, by a model.

**How it showed.** The machine had come back and got both replicas. For the 6 s that it was late, `endpoints` answered 200 without them.

**Cause.** The wait for reports passed over dead machines.

**Fix.** It includes those of which only the backup says that they are dead.

**Test.** `test_a_machine_that_is_dead_only_in_the_backup_is_awaited` in `tests/simulation/scheduler/test_restored_wishes.py`.

**Cost.** A backup with a machine that is still dead makes deployments and routers wait 15 s after the restore.

**Scripts.** `restore_drops_a_revived_machines_replicas`.

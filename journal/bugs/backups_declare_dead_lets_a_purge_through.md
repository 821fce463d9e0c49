# A purge deleted a serving version on a `declare-dead` that only the backup remembered

**Found by** an independent test of the fixes of last copies and purges, by a model.

**How it showed.** A machine was declared dead, backed up, mended, and cut off during the restore. An unforced purge deleted the version that it served.

**Cause.** The restore kept `dead_by_operator`, so the machine did not count as one that may serve anything.

**Fix.** A restore clears that mark. The machine stays dead, and counts until it reports or is declared dead again.

**Test.** `test_a_machine_that_only_the_backup_has_given_up_may_serve_any_version` in `tests/unit/etcd/test_reconciling.py`.

**Cost.** After a restore, purges wait for a new `declare-dead` of each dead machine that was never forgotten, as `forget` already did.

**Scripts.** `backups_declare_dead_lets_a_purge_through`

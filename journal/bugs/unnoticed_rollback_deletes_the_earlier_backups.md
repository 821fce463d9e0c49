# A rollback that the catalog has overtaken deletes the backups from before it

- **Found by:** an independent test of the operator's tools, by a model.
- **How it showed:** all disks were put back while the origin was down. A day of backups later, none had the lost writes.
- **Cause:** a rollback was known only by a backup whose revision was yet to come.
- **Fix:** the catalog [lists its own backups](../one-reader-of-the-stores.md), and any other belongs to a lost history.
- **Test:** `test_a_rollback_that_the_catalog_has_overtaken_deletes_none_of_the_last_three` in `tests/contract/origin/test_backups.py`.

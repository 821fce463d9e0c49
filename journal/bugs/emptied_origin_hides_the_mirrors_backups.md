# An emptied origin hides the backups in the mirror

- **Found by:** an independent test of mirrors, by a model.
- **How it showed:** `catalog backups` listed nothing, while the mirror had a whole backup.
- **Cause:** the first store that answered was the only one read.
- **Fix:** the lists of all stores are merged, a silent store is named, and each part is read from a store that has it intact.
- **Test:** `test_backups_are_listed_and_read_from_whichever_store_has_them` in `tests/contract/origin/test_backups.py`.

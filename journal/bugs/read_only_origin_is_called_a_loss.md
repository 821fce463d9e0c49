# Rot at a read-only origin is called a loss, although the mirror is intact

- **Found by:** an independent test of mirrors, by a model.
- **How it showed:** the version was flagged for good, and `status` advised a purge.
- **Cause:** damage was remembered only by a mark in the store itself, so the mirrors were asked only about damage that had one.
- **Fix:** the catalog keeps the copies that could not be marked, in `Stored.unmarked`. Each look tries to mark them, and no new version is saved on one.
- **Test:** `test_rot_in_a_store_that_takes_no_writes_is_no_loss_and_is_not_forgotten` in `tests/system/origin/test_mirrors.py`.

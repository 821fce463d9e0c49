# A mirror that takes no writes keeps backups from the mirrors after it

- **Found by:** an independent test of mirrors, by a model.
- **How it showed:** a healthy second mirror had no backup, and `status` said nothing.
- **Cause:** one loop wrote to all stores, and its first error ended it. The daily sweep had the same loop.
- **Fix:** each store has a task of its own, gets what it has missed, and is named once it is three periods behind.
- **Test:** `test_a_store_that_takes_none_holds_up_no_other_is_named_and_gets_them_later` in `tests/contract/origin/test_backups.py`, and `tests/unit/controller/test_sweeping.py`.

# A disk that was mounted above the store was not hidden

**Found by** a model that tried to break the fixes of confinement. Script: `disk_mounted_above_the_store_is_not_hidden`.

**How it showed.** After the data disk was mounted on the store's parent, a running server could read and write the new store.

**Cause.** The old cover was still in the table of mounts, and counted although nothing led to it.

**Fix.** A cover counts only if a look-up of its path ends on it.

**Test.** `test_a_store_on_a_disk_that_is_mounted_above_its_cover_is_hidden_too` in `tests/agent/test_hiding.py`.

**Cost.** None.

# A restore dropped `warm --keep`

**Found by** a model that tested the last copies of versions, as a lead.

**How it showed.** After a restore, versions for which `warm --keep` had been acknowledged since the backup showed `keep` 0, so their copies could be evicted. The manual did not name that among what a restore undoes.

**Cause.** The request was only in the catalog, and a version that is saved again from the origin keeps none.

**Fix.** The latest request for each version is a lasting fact, and recovery repeats it if it is later than the catalog's and keeps more.

**Test.** `test_copies_that_were_to_be_kept_since_the_backup_are_kept` in `tests/system/catalog/test_restoring.py`.

**Cost.** `lasting.json` has a new optional field. Only the clock orders two requests, so a later release of copies is not repeated.

**Scripts.** None; the tests show it.

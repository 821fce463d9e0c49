# A restore on an emptied origin ignored what the mirror knew

**Found by** a model that reviewed promotions.

**How it showed.** The origin's disk and the catalog were lost. A version that had been retired since the backup started again, and a later one was forgotten although the mirror had all of it. With the origin gone, a backup from before `mirror add` could not use the mirror at all.

**Cause.** A recovery read only the origin, and `mirror add` needed it.

**Fix.** A recovery reads the lists and claims of every store. After a restore, `mirror add` takes a mirror's record from the list in that mirror.

**Test.** `a_restore_on_an_emptied_origin_learns_from_the_mirror` and `a_backup_from_before_the_mirror_can_promote_it` in `tests/support/simulation/store_stories.py`.

**Cost.** A restore lists each mirror's claims too.

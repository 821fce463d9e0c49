# A new cluster that restored a backup of 0.3.0 dropped `warm --keep`

**Found by** a model that followed the manual's recovery.

**How it showed.** A version that was kept since the backup showed no `KEEP`, although a retirement from the same time held.

**Cause.** Such a backup names no cluster, so every list at the origin counts. Only retirements and purges were taken from them.

**Fix.** Kept copies and revocations are taken too.

**Test.** `test_a_backup_that_names_no_cluster_gets_the_facts_of_every_list` in `tests/api/test_taking_over.py`.

**Cost.** If another cluster shares the origin, its requests to keep these versions count too, for such a backup only.

**Scripts.** `new_cluster_from_an_old_backup_drops_a_keep`

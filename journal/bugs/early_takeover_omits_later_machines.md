# A new cluster that had yet to open took a backup without the origin

**Found by** a model that tested the catalog.

**How it showed.** A new cluster was restored with `--without c2` before its catalog had opened, while the origin lacked its keys. It never named a machine that had enrolled after the backup.

**Cause.** The origin was required only of a cluster that had an id, and the lost cluster's later machines are noted only at the founding.

**Fix.** A new cluster without an id needs the origin, and its list for the backup's cluster, as any other new cluster does.

**Test.** `test_a_new_cluster_that_has_yet_to_open_needs_the_origins_list_too` in `tests/api/test_taking_over.py`.

**Cost.** Such a restore is refused until the origin answers.

**Scripts.** `early_takeover_omits_later_machines`

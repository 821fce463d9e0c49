# A refused restore told the origin that the backup's cluster was lost

**Found by** a model that tested the operator's tools, as a lead. Another showed it on a real cluster.

**How it showed.** `catalog restore` without `--discard` was refused by a new cluster, but left `keys_since` in the other cluster's list at the origin. Had that cluster lived on, its next restore would have taken its own machines' keys for lost.

**Cause.** The note was written while the backup was compared with the cluster, before the replicas were checked.

**Fix.** It is written after those checks, which are then made again.

**Tried and dropped.** Writing it after the restore, on paper. A crash in between would lose it.

**Test.** `test_a_refused_restore_does_not_tell_the_origin_that_the_backups_cluster_is_lost` in `tests/system/catalog/test_restoring.py`.

**Cost.** None. A restore that loses to a simultaneous one still leaves the note.

**Scripts.** None.

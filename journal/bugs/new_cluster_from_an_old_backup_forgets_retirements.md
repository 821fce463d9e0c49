# A backup of 0.3.0 brought retired versions back in a new cluster

**Found by** a model that followed the manual as the units' user.

**How it showed.** Versions that were retired or purged after the upgrade were saved again, and a server started on one.

**Cause.** Such a backup names no cluster, so the lost cluster's list at the origin was used only for versions that the backup lacked.

**Fix.** A new cluster that restores such a backup takes the retirements and purges of every list at the origin. A first fix did so for any backup, which was [a bug](restore_retires_what_another_cluster_retired.md).

**Test.** `test_a_backup_that_names_no_cluster_brings_no_retired_version_back_in_a_new_one` in `tests/system/catalog/test_restoring.py`.

**Cost.** That restore needs the origin, and also retires what any other cluster on it has retired.

**Scripts.** `new_cluster_from_an_old_backup_forgets_retirements`

# Before its restore, a new cluster called a serving version retired

**Found by** a model that followed the manual's recovery.

**How it showed.** Machines enrolled first. The deployment that was made up from their servers said `version_retired` and advised a roll, after which the cluster would have refused the backup.

**Cause.** A version that the catalog lacks was reported as a retired one.

**Fix.** It is reported as `unknown_version`, with the advice to restore.

**Test.** `tests/unit/policy/scheduler/test_needed_versions.py`.

**Cost.** None.

**Scripts.** `new_cluster_calls_a_saved_version_retired`

# A site that was restored from a backup of 0.8.0 took up a retired version

**Found by** a model that read the marks of imports against restores and upgrades.

**How it showed.** A version was retired while a site was away. That site was restored from a backup from before its upgrade, and deployed the version. Its last round also still counted, although it marked nothing.

**Cause.** A recovery ends the site's round and reads its bars only if the catalog has format 5. Such a backup has format 4 until all controllers have been heard, which can be after the recovery.

**Fix.** That step no longer depends on the format.

**Test.** `a_backup_from_before_the_upgrade_revives_no_mark` in `tests/support/simulation/absence_stories.py`.

# A purged version was read whole at the origin before its copy went

**Found by** `tests/system/sites/test_retention.py`, which failed in CI, and then in 2 of 29 runs.

**How it showed.** Just after a rule had purged a version, the machine that had its last copy read every byte of it at the origin.

**Cause.** Before a purged copy goes, its site asks the others which of its files their versions have. The machine could hear of the purge before another site did, and that site then counted the purged version itself.

**Fix.** If another site needs any of the files, the controller tells the sites of the purge and asks again. The question could not name the version, since release 0.7.0 answers it too.

**Test.** The story `a_purged_copy_is_not_kept_for_a_site_that_has_yet_to_hear` of `tests/simulation/test_purge_stories.py`.

**Cost.** Two more exchanges between sites before a purged copy goes that shares a file with another site's version, and up to 4 s more while a site is away.

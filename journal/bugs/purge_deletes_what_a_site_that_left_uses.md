# A purge deleted the files of a site that had left the fleet during a cut

**Found by** an independent test of sites, by a model.

**How it showed.** A site removed itself behind a cut, and deployed a version. An unforced purge in the fleet deleted its files.

**Cause.** Its last round of markers still looked whole, so it counted as having consented, and its note at the origin was ignored.

**Fix.** The usage markers are gone. A request [stands until each site has consented](../standing-consents.md). A site that has consented counts as a separate cluster once its list at the origin says that it has left.

**Test.** `a_site_that_has_left_behind_a_cut_keeps_its_files` and `a_site_that_has_left_after_its_consent_keeps_its_files` in `tests/support/simulation/absence_stories.py`.

# A loss that one site had found protected no copy in another

**Found by** an independent test of copies and custody, by a model.

**How it showed.** `verify` in one site found a loss, and 30 s later the only holder, in another, dropped its copy.

**Cause.** Damage was recorded only in the catalog of the site that had found it.

**Fix.** Each trusted site's summary names a damaged file of each version, and the others read those for themselves. The notice names a site that has a copy.

**Test.** `test_rot_that_one_site_has_found_has_the_others_keep_their_copies` in `tests/system/sites/test_proofs.py`.

**Cost.** Each site reads a damaged version once.

**Scripts.** `loss_known_in_another_site_keeps_nothing`

# `pull` ignored `--only-in`

**Found by** an independent test of the faults that the manual admitted, by a model.

**How it showed.** A version with `--only-in s0` was downloaded with the cluster file of s1.

**Cause.** The client did not look at the version's terms.

**Fix.** `pull` and `verify --signed-by` refuse in a site that may not hold the version. Only a version with such terms costs the further call.

**Test.** `test_a_version_is_not_pulled_in_a_site_that_may_not_hold_it` in `tests/system/publish/test_open_readers.py`.

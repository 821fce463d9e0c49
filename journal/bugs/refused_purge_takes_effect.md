# A purge that was refused took effect

**Found by.** The fault suite for sites, with seed 1, in one of six runs on commits since 0.8.0. That run was of `b7f90156`.

**How it showed.** `model:8` was purged in three sites, although the client had got a final refusal for each call to purge it. The version had been retired. The run's final refusals of purges
were one each of `site_unreachable`, `unknown_version` and `version_in_use`.

**Cause.** Unknown, since the test deleted the record. A guess is that a first try committed the purge and was answered with 503, and that the client's own retry then got the refusal.
Whether 0.8.0 does the same is not known either.

**Fix.** None. The test now keeps the record after a violation.

**Test.** `test_no_promise_about_versions_breaks_under_faults_on_whole_sites`, which shows it only by chance.

# A restore lost versions that had been published again

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** The origin lost its disk, and its versions were published again. After the restore of an earlier backup, most got 404.

**Cause.** A repeated save wrote no record at the origin. Only the audit did, hours later.

**Fix.** A repeated save mends the version's claim and its spare.

**Test.** `a_version_that_is_published_again_outlasts_the_loss_of_its_records` in `tests/support/simulation/fleet_stories.py`.

**Cost.** A repeated save reads the version's records at the origin.

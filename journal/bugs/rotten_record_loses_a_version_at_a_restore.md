# One flipped bit at the origin made a restore lose a saved version

**Found by** an independent test of earlier leads, by a model. Script: `rotten_record_loses_a_version_at_a_restore`.

**How it showed.** A version that was newer than the backup got 404 after the restore, and its name could not be published again.

**Cause.** Its claim was the only record of its manifest outside the catalog.

**Fix.** A save writes a spare copy of the claim before it commits. A restore reads that if the claim is damaged or gone, and the audit mends either copy, also for versions of earlier releases.

**Test.** `a_restore_outlasts_the_loss_of_either_record_of_a_version` in `tests/simulation/test_fleet_stories.py`.

**Cost.** One more object and write for each version, and one more read in each audit of it.

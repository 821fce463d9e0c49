# With no controller, a purged copy kept a machine above its cap

**Found by** an independent test of earlier leads, by a model.

**How it showed.** A copy of 30 MB was still there after 45 s under a cap of 10 MB.

**Cause.** Only a controller could say whether another version needs its files.

**Fix.** A disk that cannot wait goes by the origin's records: that of the purge, and the claims of all other versions. Files that any of those has must be confirmed as before.

**Test.** `test_a_disk_that_cannot_wait_gives_up_a_purged_copy_unless_another_version_needs_it` in `tests/unit/agent/test_confirming.py`.

**Cost.** Such an agent reads every claim. It cannot know of a version that has lost both its records and the shared file at the origin.

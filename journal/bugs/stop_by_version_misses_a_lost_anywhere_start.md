# A stop by version missed the lost starts of `anywhere`

**Found by** a reading of the code, by a model.

**How it showed.** A site was removed, the version was stopped, and the site joined again. Its servers ran on.

**Cause.** Those starts had ended, and nothing in the leader's memory named their version.

**Fix.** A removal records the version and team of each in the site's `Dealings`, and the commit of a stop makes them owed. Those that were `stopping` are owed at once.

**Test.** `a_stop_by_version_reaches_its_lost_starts_too` in `tests/support/simulation/asking_stories.py`.

**Cost.** The latest 20,000 are kept for each site.

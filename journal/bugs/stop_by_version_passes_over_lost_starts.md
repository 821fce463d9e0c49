# A stop by version passed over lost starts of `--anywhere`

**Found by** reading the code, by a model.

**How it showed.** Their servers ran on when their site joined again.

**Cause.** It chose only among live starts.

**Fix.** The version's lost starts at other sites are owed a stop too, as when they are named by id.

**Test.** `a_stop_by_version_reaches_lost_starts` in `tests/support/simulation/restore_stories.py`.

**Cost.** In a site, such a stop also searches the ended starts.

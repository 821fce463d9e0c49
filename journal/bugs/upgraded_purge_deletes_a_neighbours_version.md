# After an upgrade, a purge deleted a neighbour's version

**Found by** an independent test of other tests' leads, by a model. Script: `upgraded_purge_deletes_a_neighbours_version`.

**How it showed.** Two clusters of 0.6.0 had saved the same versions. A minute after their upgrade, one purged them and the other could not start five of eight.

**Cause.** 0.6.0 left no note of a second saver, and a missing note counted as no user.

**Fix.** A leader writes the notes for all its old versions at once, and then says so in its list at the origin. A new cluster says so in its first list. (A separate object came too late for one that became a guest at once, in 1 of 20 seeds of `--retention`.) A cluster that has not said so counts as a user of each version that has a claim of 0.6.0 or a second hold.

**Test.** `test_a_missing_note_counts_only_once_the_neighbour_has_written_all_of_its_own` in `tests/contract/origin/test_purge.py`.

**Cost.** Beside a cluster that is never upgraded, or is gone, those versions need `purge --force`.

# A purge deleted the files of another cluster's version that had no hold

**Found by** a model that followed up the test of the operator's tools, in the simulation of sites.

**How it showed.** The origin had a version's record but not its hold, as after a repair under 0.7.0. A neighbour purged a version with the same file before the audit had written the hold again.

**Cause.** Only a hold protected a version that the purging catalog lacked.

**Fix.** A purge also spares the files of each record that has neither a hold nor a mark of a purge. As in a restore, one that already lacks a file counts as purged by an early release.

**Test.** `a_purge_spares_the_files_of_a_claim_whose_hold_is_lost` in `tests/support/simulation/purge_stories.py`.

**Cost.** Three more listings in each purge.

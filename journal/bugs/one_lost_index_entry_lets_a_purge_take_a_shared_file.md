# One lost entry of the index let a purge delete a separate cluster's file

**Found by** an independent test of the known faults, by a model.

**How it showed.** The origin lost one empty object under `uses/`, and a purge deleted a file that another cluster's version shared.

**Cause.** Only the index led to the holds of versions that no catalog of the fleet knows. A hold was also written beside its entries, and deleted after them.

**Fix.** A purge reads those holds whatever the index says: a former site's by its folder under `saved/`, and all of them beside any other cluster. Entries are written before their hold, and deleted after it. A lost note of who has a version is made up for by its twin under `saved/`.

**Test.** `tests/contract/origin/test_index_of_holds.py`, and `a_lost_entry_of_the_index_frees_no_shared_file` and `a_lost_note_frees_no_version` in `tests/support/simulation/neighbour_stories.py`.

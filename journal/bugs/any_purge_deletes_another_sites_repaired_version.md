# Any purge deleted the files of another site's repaired version

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The origin lost its disk, and a version was published again. Eight days on, another site's purge took its files for abandoned uploads.

**Cause.** Publishing a saved version again wrote no hold unless its loss had been noticed. Nor did the audit or `verify`.

**Fix.** All three now write the version's record and hold again if those are missing.

**Test.** `test_a_mended_record_holds_its_files_against_a_neighbours_purge` in `tests/contract/origin/test_purge.py`.

**Cost.** A few more requests in each. A repeated save waits up to 5 s for an origin that does not answer.

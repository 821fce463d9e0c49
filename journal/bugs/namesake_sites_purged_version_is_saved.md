# A fleet saved a version that a neighbour with a member's name had purged

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The publish was confirmed, and a restore then purged the version.

**Cause.** An import skipped the look for the mark of a purge if a site of the claim's name could be reached.

**Fix.** The mark is always looked for, beside the read of the claim. The note that holds off a neighbour's purge is put off only for a name of which the fleet already knew.

**Test.** `tests/simulation/test_namesake_stories.py`.

**Cost.** One more request for each import, at the same time as the first.

# Versions with very deep paths froze every controller

**Found by** a model that tested the guards and limits.

**How it showed.** One start of four legal versions, each of 2,048 paths with 510 parts, froze each leader in turn for over 20 s.

**Cause.** The room for a copy was worked out by building and sorting the name of every folder, a million for each version, on the leader's loop.

**Fix.** A folder with one entry always takes one block, so only folders with several are listed, in one pass over the sorted paths. The check that no file is also a folder compares neighbours in the same way. The results are unchanged, so versions that are already saved gain too.

**Test.** `tests/unit/policy/test_footprint.py` compares the result with the old method on seeded trees, and bounds the cost.

**Cost.** None. An agent that fetches such a version still lists, and makes, every folder.

**Scripts.** `deep_version_stalls_every_controller`

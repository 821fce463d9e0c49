# The last copy of a version in memory was evicted with no look

**Found by** a model that tested the core promises against a real cluster.

**How it showed.** Another version had one of the release's changed files, and its named base was gone. The origin then lost the release. Later starts dropped it from memory and evicted its delta, and nothing was left.

**Cause.** Two functions answered "can the disk make this again?". The one that let a release leave memory skipped a hop whose target was held. The one that then protects the delta wanted every hop's base.

**Fix.** A hop whose target is held needs no base in either. A release now leaves memory unchecked only if the second function itself says that its delta will be protected, so a further difference between them costs a check and no data.

**Test.** `tests/unit/policy/test_in_memory.py`.

**Cost.** None.

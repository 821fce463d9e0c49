# A version with many parts and many common files froze every controller

**Found by.** An independent test of teams and tokens, by a model.

**How it showed.** With 64 parts and 20,000 common files, one start stopped all writes for 23 s.

**Cause.** Each part lists the common files, so the version had 1.3 million entries, and no limit counted them.

**Fix.** A new version's parts may have 100,000 entries together, which 64 ranks reach with 1,500 common files. `publish` says so before it uploads, and `--whole` saves such a model. Versions that are already saved stay usable, and the slowest step in counting their folders was shortened.

**Test.** `test_common_files_count_for_each_rank`.

**Cost.** A version beyond that limit which an earlier release saved still holds a controller up for some seconds at its first use.

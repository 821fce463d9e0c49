# Versions showed as damaged long after the origin had their files back

**Found by** an independent test of the system's limits, by a model.

**How it showed.** 30 s after the origin was whole again, 17 of 20 versions were still flagged. One was cleared every 10 s.

**Cause.** A sample that found a file missing had all versions examined, but nothing sampled the flagged ones. Only the slow round came to them.

**Fix.** The leader examines one file of three flagged versions every 10 s, and [surveys them all](../upkeep-of-many-versions.md) once one is back.

**Test.** The story `damage_is_cleared_soon_after_the_files_are_back` in `tests/simulation/test_upkeep_stories.py`.

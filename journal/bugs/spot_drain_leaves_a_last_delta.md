# A spot drain left behind a version that was there as a base and a delta

**Found by** an independent test of the fixes of last copies and purges, by a model.

**How it showed.** With the origin down, every whole copy was saved within seconds. The version that had left memory went with the machine.

**Cause.** Only listed copies counted as stranded, and a copy was made again only once the origin had confirmed a loss.

**Fix.** A machine with a deadline makes such versions again, one at a time and while it feeds no stranded copy. They are then copied like any other. A base and deltas on a machine that stays make that needless.

**Test.** `test_a_deadline_saves_the_releases_that_are_left_as_a_base_and_deltas` in `tests/unit/policy/test_in_memory.py`.

**Cost.** One rebuild and one copy for each, even when the origin is well.

**Scripts.** `spot_drain_leaves_a_last_delta`

# A purged version's unfinished delta stayed after a crash

**Found by** an independent test of the bytes on the disks, by a model.

**How it showed.** 40 MB of it were still in `staging/` 45 s after the purge.

**Cause.** A new agent reported no leftover of a delta, and no agent that of a backing. A purge also sent no new orders to a machine with only such a leftover.

**Fix.** Both are reported as begun, and a purge reaches their machines.

**Test.** `test_a_purge_removes_what_a_crash_has_left_of_a_delta_or_a_backing` in `tests/unit/policy/test_in_memory.py`.

**Cost.** None that is known.

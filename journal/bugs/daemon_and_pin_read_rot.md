# A daemon's server and the user of a `pin` start read rot

**Found by** an independent test of the known issues, by a model.

**How it showed.** Both began on a copy in memory whose disk had rotted. With the catalog away, both locking processes were killed and the pages reclaimed. Both then read wrong bytes for as long as they ran.

**Cause.** They were offered on the strength of a page lock, although nothing could pause them when it ended.

**Fix.** Only a server under a keeper counts as shielded. Any other reader gets its copy after the read of the disk. For a copy in memory that read comes before the pin, so a repair saves the start. See [Who is shielded](../who-is-shielded.md).

**Test.** `test_a_reader_that_no_keeper_can_hold_or_pause_is_pinned_only_after_the_read` in `tests/unit/policy/agent/test_shielding.py`. The fake agent also fails any launch or hook on rot that is not shielded, in every seeded simulation.

**Cost.** Each warm start of these two kinds waits for one read of the disk: 20 s for 140 GB at 7 GB/s.

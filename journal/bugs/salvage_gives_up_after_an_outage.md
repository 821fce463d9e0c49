# One outage ended the attempt to make a copy from its remains

**Found by** a model that tested [the fix](last_copy_without_a_record_is_never_used.md) that caused it.

**How it showed.** The remains had the lost file, but needed another from the origin, which was away for 20 s. The attempt was never made again, so a drain waited and a start failed.

**Cause.** Any fetch that had stalled or been declined counted as proof that the machine lacked the file.

**Fix.** Only `origin_changed` from that machine counts. After anything else the planner asks again within a minute.

**Tried and dropped.** Nothing else was tried.

**Test.** `test_a_try_that_anything_else_ended_is_made_again` in `tests/unit/policy/planner/test_salvage.py`.

**Cost.** During an outage of the origin, such remains may be read once a minute.

**Scripts.** `salvage_gives_up_after_an_outage`.

# A stream that resumed inside a large commit missed events

**Found by** a model that tested the catalog.

**How it showed.** Resumed on a controller that had restarted, it got 200 and lacked 2,040 of 2,300 events.

**Cause.** The replay began at the revision before the commit's last, so it never saw the marker of the staged commit and took the last part for the whole.

**Fix.** A replay that would begin inside a staged commit begins before its marker. If that is compacted, the listener gets 410.

**Test.** `test_a_replay_that_begins_inside_a_staged_commit_has_all_of_it` in `tests/contract/catalog/test_order_of_commits.py`.

**Cost.** One more read for each replay.

**Scripts.** `resumed_stream_skips_events`

# Rot at the origin cost the last good copy

**Found by** a model that read the journal. Script: `origin_rot_then_last_copy_evicted`.

**How it showed.** A byte changed at the origin while its size and date stayed. The only sound copy was then evicted.

**Cause.** The look before an eviction went by sizes and dates.

**Fix.** `origin/proof.py` reads and hashes every byte before a copy goes that no holder vouches for. After 2 s the agent tries its other copies while the read goes on, and the read then counts for a second for each 10 MB, so a later eviction finds it done. A start that waits for it says so, and does not time out while it advances. What the agent finds, the leader reads and records.

**Test.** `test_rot_that_keeps_size_and_date_costs_no_last_copy` in `tests/system/origin/test_departures.py`, and `test_a_long_read_shows_as_progress_and_begins_no_read_of_another_last_copy` in `tests/unit/policy/agent/test_last_copies.py`.

**Cost.** Evicting a version's only copy reads the whole version from the origin, as one more fetch would. A start that has no other room waits for that. In one run on a busy host, with versions of 200 MB and an origin of 100 MB/s, a cold start took 2.2 s and 200 MB from the origin both on an empty disk and when a holder vouched for the victim. It took 4.2 s and 400 MB when the victim was an only copy. Rot that comes after the read still loses the version.

**Not used.** Reading every machine's next victim ahead on a timer would cost traffic without end, and each such read is as stale as it is early.

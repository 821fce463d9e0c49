# A throttled bucket failed saves and evictions, and fetches read it many times over

**Found by** a model that put release 0.8.0 behind the faults of real buckets and networks.

**How it showed.** With 10 to 50 requests a second allowed, a fetch took 6.7 copies, a publish of 200 files failed at the end, and a start that needed room never ran.

**Cause.** A node tried each request three times, never slowed down, and restarted its whole batch after one failure.

**Fix.** Each request is repeated by itself, under [one adaptive limit for each store](../throttling.md).

**Test.** `tests/contract/origin/test_throttling.py`, `tests/unit/origin/test_request_limit.py`, and `test_a_fault_in_one_range_costs_no_other` in `tests/contract/origin/test_passing_errors.py`.

**Cost.** A node takes about three seconds, where it took one, to give up a store that answers everything with 503.

**Scripts.** `throttled_fetch_throws_ranges_away`, `throttled_origin_fails_the_save`, `throttled_origin_never_confirms_a_last_copy`.

# Threads that shared a client crashed, and so did `wait` after `forget`

**Found by.** Models that tested the clients and followed leads.

**How it showed.** Publishing in place from several threads raised `RuntimeError`. `tracker.wait` raised `KeyError` if `on_change`
forgot a start.

**Cause.** Each publish has its own event loop, and `SharedCalls` handed one loop's future to another. `wait` read the table from
which `forget` deletes.

**Fix.** Calls are shared only within a loop. A start that some `wait` needs is forgotten when the last such wait ends.

**Test.** `test_threads_with_loops_of_their_own_can_share_calls` in `tests/contract/publish/test_uploads.py`, and
`tests/contract/client/test_giving_up.py`.

**Cost.** None.

**Scripts.** `threads_publishing_in_place_crash`, `tracker_forget_breaks_wait`.

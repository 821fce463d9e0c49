# A machine reported more used bytes than its cap

**Found by** the fault suite's `disk_over_cap`, after the [new guard of last copies](last_copy_evicted_during_its_repair.md), which caused it. It has no script of its own.

**How it showed.** Just after four copies with one damaged file were withdrawn, their machine reported 10.2 MB of 8 MB. The disk itself stayed under the cap.

**Cause.** Each leftover is booked with all its shared files. Leftovers used to be evicted in the same step, and now wait for a confirmation.

**Fix.** Reports and metrics count a file once, however many leftovers link to it. Reservations still go by the higher sum.

**Test.** `test_leftovers_that_wait_are_reported_with_their_shared_file_once` in `tests/unit/policy/agent/test_last_copies.py`.

**Cost.** None.

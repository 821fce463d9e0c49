# A guest's start waited five minutes for a file that the origin had lost

**Found by** an independent test of gateways and `anywhere`, by a model. Script: `guest_is_never_told_of_a_lost_file`.

**How it showed.** It then failed as `stalled`, blaming a closed connection.

**Cause.** The gateway called every error `origin_unavailable`, and hung up before even that had arrived. It passed wrong bytes on as its own fault.

**Fix.** The gateway says whether the file is lost or altered, and waits for the guest to hang up. The guest counts that as its own failed read of the origin.

**Test.** `test_a_start_fails_for_a_file_that_is_lost_or_altered_and_that_nobody_holds` in `tests/system/sites/test_guests_and_the_origin.py`.

**Cost.** The start fails after 20 s or more on each machine that it tries, since another site may hold a copy.

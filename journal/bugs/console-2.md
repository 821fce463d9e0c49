# A burst counted stopped replicas as ready, and hid what held it up

**Found by.** A model that used the console in Chromium.

**How it showed.** It said "13 of 20 replicas ready" with none running, showed only a refusal while others waited for the origin,
and dated a loss by its request.

**Cause.** Ready meant once ready, and a row had room for one reason.

**Fix.** Ready means serving now. A row has both the waiting starts' reason and the last failure, and an ended burst is dated by
that failure.

**Test.** `tests/system/console/test_truthfulness.py`, in Chromium: `test_a_burst_tells_what_is_so_now`.

**Cost.** None.

**Scripts.** `console-2`, which has no script.

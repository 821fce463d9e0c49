# `drain --wait` and `forget` let the only copies go

**Found by** a model that tested the clients. Scripts: `drain_wait_leaves_last_copy`, `parallel_drains_leave_last_copies`, `forget_skips_most_versions`.

**How it showed.** Both succeeded on machines that had the last copies of a version that the origin had lost.

**Cause.** `drain --wait` read a flag without waiting for the look that sets it, and counted draining and silent holders. `forget` looked for 2 s, and took a timeout or an error for a pass.

**Fix.** Both use `controller/departures.py`. Each version on those machines, unlisted remains included, needs a holder that stays and vouches for it, or a full read of the origin. The check goes on between calls, and one that is unfinished or failed has not passed. `forget` commits only if the holders that it relies on are still staying.

**Test.** `tests/system/origin/test_departures.py`.

**Cost.** Both wait for a holder's disk or for the origin, and do not end while the origin is away and a version has no other holder. A program that calls `forget` may get 409 and must repeat it. `drain --wait` needs upgraded controllers, since it uses a new call.

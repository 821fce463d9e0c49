# A client with a slow clock finished only part of a large call

**Found by** a model that tested the timed keys, as a lead. The fix of `given_up_forget_lands_late.md` caused it.

**How it showed.** With the client's clock 8.7 s slow, a `cordon` of 3,001 names changed 2,700 and failed after 9 s, both times that it was tried.

**Cause.** The key ran out between two slices. The 503 hid that cause, so the client did not correct its clock, and repeated the dead key until its time was up.

**Fix.** The 503 keeps the cause `out_of_time`. The client then corrects its clock, and sends the call again under a new key.

**Test.** `tests/contract/api/test_keys_that_run_out.py`. On a real cluster, 16 such calls with clocks 8.7 to 9 s slow all finished.

**Cost.** The first slices are applied twice, both times within the call.

**Scripts.** None.

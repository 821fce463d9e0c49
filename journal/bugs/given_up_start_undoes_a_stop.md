# A start that was given up undid a later stop

**Found by** an independent test of the clients, by a model.

**How it showed.** A proxy delivered the call after a stop by version, and its servers ran.

**Cause.** `start` was the one change whose key had no time and was never voided.

**Fix.** It goes the way of every other change. The request's own key still allows a retry.

**Test.** `tests/system/client/test_true_answers.py`.

**Cost.** After a start whose outcome is unknown, the client's next change makes one more call.

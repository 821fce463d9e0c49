# `start` and `stop --wait` waited in silence

**Found by** an independent test of the clients, by a model.

**How it showed.** On a pipe, neither printed a byte in 45 s.

**Cause.** Only the progress bars of a terminal read the starts' reasons.

**Fix.** Both, and `scale --delete --wait`, share one wait that prints each cause once.

**Test.** `tests/system/client/test_true_answers.py`.

**Cost.** None.

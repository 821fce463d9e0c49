# `stop --wait` succeeded while a lost server ran

**Found by** an independent test of the clients, by a model.

**How it showed.** It exited 0 when the machine was declared dead.

**Cause.** Any ended state counted as an exit.

**Fix.** It fails if a start is `lost`, as does `scale --delete --wait`.

**Test.** `tests/system/client/test_true_answers.py`.

**Cost.** None.

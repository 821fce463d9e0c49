# The client forgot which sites had not answered

**Found by** an independent test of the clients, by a model.

**How it showed.** `unanswered` was empty after a start, and through `asyncio.to_thread`.

**Cause.** Every page reset it, and it was kept for a context and not for a thread.

**Fix.** It is kept for the thread, and only a list of all sites sets it.

**Test.** `tests/system/client/test_true_answers.py`.

**Cost.** None.

# Unread streams of endpoints filled a controller's memory

**Found by** an independent test of the clients, by a model.

**How it showed.** 300 streams took 3 GiB.

**Cause.** Streams were outside the budget for unread replies, and kept their first list for good.

**Fix.** Every stream's writes count against that budget and share equal bytes. The first list is dropped once it is sent.

**Test.** `tests/system/api/test_unread_replies.py`.

**Cost.** None.

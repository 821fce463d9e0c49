# One caller's slow lists took the whole budget for replies

**Found by** a model that tested the fixes to the API.

**How it showed.** Beside one caller with 24 slow readers, another got 429 for 8 to 16 of 28 large lists.

**Cause.** [The budget](unread_replies_hold_memory.md) knew no callers. It was never released.

**Fix.** No caller may hold more than is left, as with calls in progress. The budget is now 256 MiB, so one caller still has 128.

**Test.** `test_one_caller_whose_lists_all_move_leaves_room_for_another` in `tests/system/api/test_unread_replies.py`. It fails if the budget is not shared out.

**Cost.** Many callers together can hold twice as much.

**Scripts.** `one_caller_takes_the_whole_reply_budget`

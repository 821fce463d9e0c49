# `attach --wait` succeeded for another's version, or for none

**Found by** an independent test of the clients, by a model.

**How it showed.** Of two callers that attached different versions under one name, one's wait succeeded with the other's version in about half the races. After a lost reply and the start's end, `attach --wait` exited 0 and printed `detached`.

**Cause.** The reply showed the attachment's present state, and the wait took the reply for what had been asked.

**Fix.** If the attachment is no longer what this write made it, the reply shows the write as under way. The wait's next read then fails with the reason. That mends clients of 0.9.0 too.

**Test.** `tests/unit/controller/api/test_attachment_replies.py`.

# A router that read steadily never got the endpoints

**Found by** an independent test of the clients, by a model.

**How it showed.** A list of 10 MB was cut off after 10 s at each try.

**Cause.** The time limit covered a whole event.

**Fix.** Streams are written in pieces, and the limit applies to each.

**Test.** `tests/system/api/test_unread_replies.py`.

**Cost.** None.

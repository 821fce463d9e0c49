# A silent origin failed a publish later than promised

**Found by.** A model that tested the clients, in one run.

**How it showed.** With the origin paused in mid-upload, a publish failed after 183 s, against the manual's two minutes.

**Cause.** By reading: the parts time out, then the upload's abort does, and then a whole second attempt begins in case the link
is only narrow.

**Fix.** Before the second attempt the publisher asks the origin one small question, and waits for it until two minutes after the
last progress, or for 5 s if those are over.

**Test.** `tests/contract/origin/test_leftovers.py`, the last test.

**Cost.** None known.

**Scripts.** None.

# A tracker missed a reload

**Found by** an independent test of the clients, by a model.

**How it showed.** After a cut, it named the old version for good.

**Cause.** It compared a list of three fields.

**Fix.** It compares the whole start, apart from progress and the wording of its reason.

**Test.** `tests/unit/client/test_tracker.py`.

**Cost.** None.

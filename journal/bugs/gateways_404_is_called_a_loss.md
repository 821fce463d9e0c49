# A gateway's own 404 was called a loss

**Found by** an independent test of publishing, by a model.

**How it showed.** Starts failed with `origin_changed` although the bucket had every file.

**Cause.** Any 404 to a read of the origin was believed.

**Fix.** A 404 without the store's own code counts only if a listing lacks the key too.

**Test.** `tests/contract/origin/test_false_absences.py`.

**Cost.** None.

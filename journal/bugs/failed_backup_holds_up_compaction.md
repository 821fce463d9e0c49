# A backup that the origin refused could go on holding up compaction

**Found by** a model that read the code. It was not seen in a running cluster.

**Cause.** Compaction spares a revision while it is being read. A failed upload left that read open for as long as anything referred to the error, and a controller seldom collects cycles.

**Fix.** The leader closes the read when the upload ends.

**Test.** `test_one_that_the_origin_does_not_take_lets_compaction_go_on` in `tests/contract/origin/test_backups.py`.

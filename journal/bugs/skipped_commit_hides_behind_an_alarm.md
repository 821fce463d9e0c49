# A skipped commit went unnoticed beside a full quota or a staged commit

**Found by** a model that read the code. It was what [an earlier fix](rotten_applied_index_splits_the_catalog.md) had left out.

**How it showed.** A founder whose `consistent_index` was too high opened without an acknowledged commit, or with only some records of one.

**Cause.** A commit can fail for a full quota or an open staged commit, so the check of the fence gave up in both cases, and forgot all before the log's last alarm.
The steps of a staged commit did not depend on each other, so one could be skipped while the last still replaced the fence.

**Fix.** The check follows the alarms through the log, and counts each commit that met none, or whose fence a later one expects. With a staged commit open, it counts that commit's last step.
Each step of a staged commit needs the one before, so any gap leaves the old fence.

**Considered.** Comparing the members' hashes regularly. Resumed members do that already. A founder or a sole member has nobody to compare with, and the others copy its file.

**Test.** Two in `tests/contract/catalog/test_rotten_bookkeeping.py`, of which seven cases lost writes before. The other three show that a sound disk is not called damaged.

**Cost.** One more call at a reopening.

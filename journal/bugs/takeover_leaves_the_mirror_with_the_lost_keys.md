# A takeover left a further origin with the lost cluster's keys

**Found by** an independent test of the runbooks, by a model.

**How it showed.** After every step of the runbook, nothing started, since the restored catalog waited for a mirror whose certificate it did not trust.

**Cause.** No step gave that mirror the folder that `init` had made for it.

**Fix.** The runbook has that step. It does not yet cover a mirror that came from `mirror prepare`.

**Test.** `test_a_takeover_hands_out_the_folder_of_each_store_that_init_makes` in `tests/unit/test_documents.py` checks only that the step is there.

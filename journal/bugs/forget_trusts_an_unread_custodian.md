# `forget` gave up the only sound copy on one unread custodian's word

**Found by** an independent test of copies and custody, by a model.

**How it showed.** The origin's file and the other holder's copy had rotted, and `forget` succeeded.

**Cause.** The check accepted any custodian that covered the version.

**Fix.** With fewer than three custodians, one must read its copy first.

**Test.** `test_a_lone_custodian_reads_its_copy_before_another_holder_goes` in `tests/system/origin/test_departures.py`.

**Cost.** One read for each such version.

**Scripts.** `forget_trusts_an_unread_custodian`

# `apply` counted a write with no reply as not made

**Found by** an independent test of the connectors, by a model.

**How it showed.** It said "0 of 1 changes were made" of a roll that had begun.

**Cause.** An unknown outcome was treated as a refusal.

**Fix.** The message counts such writes apart, and names the rules that are withdrawn and the versions that are kept until the next `apply`.

**Test.** `test_a_write_whose_reply_is_lost_is_not_denied` in `tests/system/client/test_apply.py`.

**Scripts.** `apply_denies_a_change_that_it_made`

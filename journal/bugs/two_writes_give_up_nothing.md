# A refused call for many machines did not use up its key

**Found by** a model that tested [the fix for stops](given_up_stop_lands_late.md), which did not cause it.

**How it showed.** A stop waited in a proxy. Its caller gave it up with a call for 600 machines, which got 404, or with a deployment's write that had a `key` of its own. The stop then landed.

**Cause.** The large call used up only the key of its first slice. The deployment's write dropped the header, which the fix for stops has since mended.

**Fix.** The refusal uses up the call's own key too.

**Test.** `test_these_writes_give_up_another_too` in `tests/system/api/test_given_up_keys.py`. Its case for a request for starts is an expected failure, for the reason that the entry on stops gives.

**Cost.** One more commit for such a refusal.

**Scripts.** `two_writes_give_up_nothing`.

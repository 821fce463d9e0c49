# The console said that it was replacing the good release while a halt was on trial

**Found by** a model that tested the fixes to deployments, in a real browser.

**How it showed.** A deployment showed `halted`, and beneath it "replacing chat:1", although `chat:1` was the release that had taken over.

**Cause.** The console counted as outgoing every version but the deployment's target, and the target changes only when the halt is final. Halts on trial were never released.

**Fix.** While a halt is on trial, the last good release is the one that stays.

**Test.** `tests/unit/controller/api/test_summaries.py`. The page itself is unchanged, and was not looked at again in a browser.

**Cost.** None.

**Scripts.** None.

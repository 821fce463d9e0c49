# A refused `forget` forgot the machine a moment later

**Found by.** A model that tested the fixes of the clients.

**How it showed.** With the origin paused for 3 s, the first copy of a call got 409 `last_copy_unchecked`. A second copy then
passed its check and forgot the machine.

**Cause.** The new check of last copies ran outside the step that uses up a refused call's key.

**Fix.** It runs inside. A late copy under a used key also no longer drains the machines.

**Test.** `tests/system/api/test_outcomes.py`, the last test.

**Cost.** One commit for each refusal, and a repeat needs a new key. The client and the command make one anyway.

**Scripts.** `refused_forget_lands_late`.

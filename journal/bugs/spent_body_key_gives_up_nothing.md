# A deployment's write whose own key is spent gives up no other call

**Found by** a model that tested [the fix for a deployment's two keys](given_up_stop_lands_late.md), which did not cause it.

**How it showed.** A stop waited in a proxy. Its caller gave it up with a deployment's write whose `key` had been used or had run out. That got 200 or 409, and the stop then landed.

**Cause.** The leader answers a repeat or a conflict of the body's key without recording the header's.

**Fix.** It is open, and no code was tried. The write that the manual suggests, a `DELETE` of a deployment that does not exist, works.

**Test.** The last test of `tests/api/test_given_up_keys.py` is an expected failure.

**Cost.** None.

**Scripts.** `spent_body_key_gives_up_nothing`, which still exits 1.

# A deployment's write whose own key is spent gives up no other call

**Found by** a model that tested [the fix for a deployment's two keys](given_up_stop_lands_late.md), which did not cause it.

**How it showed.** A stop waited in a proxy. Its caller gave it up with a deployment's write whose `key` had been used or had run out. That got 200 or 409, and the stop then landed.

**Cause.** The leader answers a repeat or a conflict of the body's key without recording the header's.

**Fix.** The leader records the header's key in all three cases: a repeat, a conflict, and a body's key that is out of time.

**Test.** The last two tests of `tests/system/api/test_given_up_keys.py`.

**Cost.** A retry after `out_of_time` needs a new header as well as a new `key`.

**Scripts.** `spent_body_key_gives_up_nothing`.

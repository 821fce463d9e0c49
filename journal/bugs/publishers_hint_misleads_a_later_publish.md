# A publisher's hint could give another's publish the wrong file

**Found by** a reading of the code, by a model.

**How it showed.** Any pass could leave a hint that maps a bucket's or a hub's object to other bytes of its size, which a later publish would take unread.

**Cause.** Hints were shared, and nothing can check one.

**Fix.** The own origin gives a pass's hint only to the token that left it. A bucket allows whatever its credentials do, so no such rule is possible there.

**Test.** `test_a_publishers_hint_is_given_to_nobody_else` in `tests/contract/origin/test_passes.py`.

**Cost.** Another token reads such a source again. Hints from before the origin's upgrade are still shared.

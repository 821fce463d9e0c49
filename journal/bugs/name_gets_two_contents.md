# A saved name got other bytes after the origin was restored

**Found by** an independent test of the known issues, by a model. Script: `name_gets_two_contents`.

**How it showed.** One site saved `m:1` while the other was down. Then the first went down and the origin was set back. The second answered 404 for the name, saved other bytes under it, and served them.

**Cause.** A save and a 404 rested on the origin alone.

**Fix.** Both need [a majority of the trusted sites](../one-set-of-names.md#a-majority-of-the-sites). A claim that no majority has voted for is not imported either.

**Test.** `test_a_name_keeps_its_bytes_if_the_origin_is_set_back_during_a_cut` in `tests/simulation/test_names.py`, which was expected to fail. It now also has joins, removals and restores between the two saves.

**Cost.** A site that reaches no majority answers 503 to a save, and to a call that names an unknown version. A save takes one more commit in each site, and up to three more round trips to the nearest majority.

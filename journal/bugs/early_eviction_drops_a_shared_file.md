# An early eviction dropped a file that the newcomer shared

**Found by** a model that read the code of last copies, and reproduced in a test by another.

**How it showed.** Of two victims, one was confirmed 5 s before the other and went at once. It had the base of the version that was coming, which was then fetched again. No last bytes went, since the victim was confirmed.

**Cause.** Only the final eviction linked the newcomer's files first.

**Fix.** An early eviction leaves out the last copy that has such a file.

**Test.** `test_a_victim_that_is_confirmed_early_keeps_the_file_that_the_newcomer_shares` in `tests/unit/policy/agent/test_last_copies.py`.

**Cost.** That victim may have to be confirmed again.

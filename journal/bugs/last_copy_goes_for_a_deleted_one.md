# The only copy went for a custodian whose copy was gone

**Found by** an independent test of copies and custody, by a model.

**How it showed.** The origin's files and the only custodian's folders were deleted, and 12 s later the other holder evicted its copies.

**Cause.** A copy was marked as evictable as soon as one custodian counted, however old its read was.

**Fix.** A mark needs three custodians, or one that has just read its copy. Beside fewer, the eviction first looks at the origin, and falls back on a custodian's read.

**Test.** `test_one_custodians_old_word_does_not_let_the_last_sound_copy_go` in `tests/unit/policy/test_custody.py`.

**Cost.** One look at the origin before such an eviction.

**Scripts.** `last_copy_goes_for_a_deleted_one`

# The last sound copy went on the word of one rotten custodian

**Found by** an independent test of copies and custody, by a model.

**How it showed.** The origin lost a file, the only custodian's copy rotted, and the other holder evicted its own.

**Cause.** A copy was marked as evictable as soon as one custodian counted, however old its read was.

**Fix.** A mark needs three custodians, or one that has just read its copy. Beside fewer, the eviction first looks at the origin, and falls back on a custodian's read.

**Test.** `test_one_custodians_old_word_does_not_let_the_last_sound_copy_go` in `tests/unit/policy/test_custody.py`.

**Cost.** One look at the origin before such an eviction.

**Scripts.** `last_sound_copy_goes_unread`

# A new version's first start failed on a rotten file, beside a sound one

**Found by** an independent test of the leader, by a model.

**How it showed.** A publisher with a slow clock uploaded a file again, and its copy seemed the older. The start failed with `origin_changed`.

**Cause.** A fetch read the copy that seemed the newest, and tried no other after wrong bytes.

**Fix.** After a wrong chunk it reads that chunk from each copy, and then prefers one that has it right.

**Test.** `test_a_right_copy_at_the_origin_is_read_whichever_seems_the_newer` in `tests/contract/transfer/test_origin_source.py`.

**Cost.** One failed try, and a read of one chunk from each copy.

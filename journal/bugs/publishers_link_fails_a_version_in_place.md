# A publisher's link failed the start of another team's version

**Found by** an independent test of the leader, by a model.

**How it showed.** One team added a newer link, to other bytes, for a file that another team had published in place. The start failed with `origin_changed`.

**Cause.** A fetch read the copy that seemed the newest, and tried no other after wrong bytes.

**Fix.** After a wrong chunk it reads that chunk from each copy, and then prefers one that has it right.

**Test.** `test_a_right_copy_at_the_origin_is_read_whichever_seems_the_newer` in `tests/contract/transfer/test_origin_source.py`.

**Cost.** One failed try, and a read of one chunk from each copy.

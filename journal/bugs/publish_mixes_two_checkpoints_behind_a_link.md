# `publish` saved a mix of two checkpoints when a link was moved and moved back

**Found by** an independent test of the clients, by a model.

**How it showed.** `publish m:1 current` succeeded while somebody pointed `current` at the next checkpoint and took that back. The saved files had about 340 MB of one and 60 MB of the other.

**Cause.** A folder's file is opened anew for every part. Only the listings before and after were compared, and both showed the first checkpoint. `--check` linked its files by path in the same way.

**Fix.** Each read, and each link of `--check`, compares the inode and date of the file that it has got with the listing's.

**Test.** `test_a_link_that_is_moved_and_moved_back_gives_no_bytes_of_the_other_checkpoint` in `tests/contract/publish/test_changing_sources.py`.

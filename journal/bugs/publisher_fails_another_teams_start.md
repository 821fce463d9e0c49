# A publisher could shadow another team's file with wrong bytes

**Found by.** An independent test of teams and tokens, by a model.

**How it showed.** Other bytes were uploaded as a newer copy of a saved file, and the next start failed with `origin_changed`.

**Cause.** The origin did not check that an object has the hashes in its key, and readers take the newest copy.

**Fix.** The own origin hashes a pass's upload before it keeps the record. It cannot do so for a link into another bucket, which ranks below stored copies. Hashing the parts as they arrive was considered, but the size of a chunk depends on the file's size, which is not known until the end.

**Test.** `test_a_copy_with_other_bytes_than_its_hash_is_refused` and `test_a_publisher_waits_while_the_origin_reads_a_large_file`.

**Cost.** A publish under a named token waits for one read of each new file at the origin. A client of 0.7.0 gives up if that takes over a minute or two. The origin keeps the record all the same, so publishing again finishes.

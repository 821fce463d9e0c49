# The only good copy went after a bucket was restored with one wrong object

**Found by** an independent test of failures from the field, by a model. Script: `last_copy_goes_after_the_bucket_is_restored`.

**How it showed.** A bucket that checks itself was copied, and one object arrived with wrong bytes of the right size. The last copy was evicted, and the version then failed with `origin_changed`.

**Cause.** An object counted as overwritten only if it was newer than its chunk list. A copying tool gives both new dates, and writes the chunk list later.

**Fix.** An upload puts its object's ETag in the chunk list's record, which costs no request. An object with another ETag is read. That is no sign of damage by itself, since a sound copy of a bucket changes ETags too. A controller that finds the bytes right, as the scrub does, leaves a mark with the new ETag. The mark is named like those of `hashed-`, so a purge of 0.9.0 deletes it too.

**Test.** `test_a_look_finds_an_object_that_was_restored_with_wrong_bytes` and the two after it in `tests/contract/origin/test_evidence.py`.

**Cost.** Agents cannot write marks, so after a restore each eviction reads its victim until the scrub has come by. An upload of 0.9.0 or earlier has no ETag on record, and is judged by its dates until the scrub has read it. Reading all of those first would have put a download in front of most evictions after the upgrade.

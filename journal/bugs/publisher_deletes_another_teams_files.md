# A publisher's pass could delete the bytes of saved versions

**Found by.** An independent test of teams and tokens, by a model.

**How it showed.** Two teams published the same file. The one whose upload was kept deleted it with its pass, and the other's start failed.

**Cause.** The right to delete one's own upload, which is meant for duplicates, never ended.

**Fix.** Once any record names an upload, no pass can delete or write it. The origin learns that from its keys, so it holds after a restart. A publisher that is refused the deletion of its duplicate leaves it to a later purge.

**Test.** `test_its_uploader_cannot_delete_a_recorded_file` and `test_a_lost_file_cannot_be_replaced_by_other_bytes_even_after_a_restart`.

**Cost.** The origin keeps one more key in memory for each stored file.

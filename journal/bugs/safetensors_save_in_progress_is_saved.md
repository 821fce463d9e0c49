# A checkpoint that was still being written was saved as a mix of two

**Found by.** A model that tested the sources of `publish`.

**How it showed.** The version had the first shard of one training step and the second of the step before.

**Cause.** The `safetensors` library writes each shard to a hidden `.tmpXXXXXX` and renames it. Only rsync's hidden names were looked at, and only while open.

**Fix.** Such a file beside wanted ones is an unfinished save, open or not. Another tool's hidden part counts if it is newer than its file.

**Test.** `test_a_checkpoint_that_was_being_written_over_the_last_is_refused` in `tests/contract/publish/test_unfinished_copies.py`.

**Cost.** A leftover `.tmpXXXXXX` must be deleted or excluded. A writer that was killed between two shards leaves no trace, and cannot be seen.

**Scripts.** `safetensors_save_in_progress_is_saved`.

# A folder was saved with the weights of an earlier commit

**Found by.** A model that tested the sources of `publish`.

**How it showed.** Two downloads into one folder both succeeded. The second commit had shards in place of `model.safetensors`, and the version got both.

**Cause.** The downloader deletes nothing, and a file of another commit counted only if the newest commit listed its path.

**Fix.** It counts unless the newest commit lists it with the same hash.

**Test.** `test_a_file_that_the_new_commit_has_dropped_is_refused` in `tests/contract/publish/test_hub_downloads.py`.

**Cost.** A folder into which two repositories were downloaded needs `--allow-incomplete`.

**Scripts.** `old_commits_weights_are_saved`.

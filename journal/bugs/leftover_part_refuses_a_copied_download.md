# A finished download was refused in a bucket, and the part at fault was not named

**Found by** a model that tested [the fix](unfinished_download_in_an_image_is_saved.md) that caused it. No release had it.

**How it showed.** A download was killed, and a later commit was downloaded in full. The folder was saved, but its copy in a bucket or an image was refused, with advice to exclude the weights. The manual said that such a part does not count.

**Cause.** Only dates tell that folder from one whose update was killed before any file had finished, and a copy's dates say nothing. The second holds the earlier commit's weights.

**Fix.** The refusal stays, since the safe side wins. It now names the part to delete, and the manual gives this case.

**Tried and dropped.** An image's own dates, on paper. Many builders set them all alike.

**Test.** `test_a_part_that_may_be_left_over_is_named` in `tests/contract/publish/test_copied_downloads.py`.

**Cost.** Such a source needs one deletion, or `--allow-incomplete`.

**Scripts.** `leftover_part_refuses_a_copied_download`, which still exits 1, since it expects no refusal.

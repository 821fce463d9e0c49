# An unfinished snapshot in an image or a bucket was saved with no weights

**Found by** a model that tested [the fix for copied downloads](unfinished_download_in_an_image_is_saved.md). It is fixed for images only.

**How it showed.** A download into the hub's cache was killed and copied. Its snapshot was saved as two small files. So was a subfolder of a `--local-dir` download.

**Cause.** Their traces lie above the folder that is published, and a remote source listed only what lay in it.

**Fix.** An image also gives the names of its other files, which go through the same rules.

**Still open.** Nothing above a bucket's prefix is listed. That needs a listing for each folder above it, which credentials for the prefix alone cannot make, and it was not built. In an image the notes outside the folder are not read, so files of two commits and weights that were never begun pass.

**Test.** The tests of traces above the folder in `tests/publish/test_copied_downloads.py`. That for buckets is an expected failure.

**Cost.** In an image, a part that another commit's download left in the same cache refuses a sound snapshot, unless `--allow-incomplete` is given.

**Scripts.** `unfinished_snapshot_in_an_image_is_saved`

# An unfinished snapshot in an image or a bucket was saved with no weights

**Found by** a model that tested [the fix for copied downloads](unfinished_download_in_an_image_is_saved.md).

**How it showed.** A download into the hub's cache was killed and copied. Its snapshot was saved as two small files. So was a subfolder of a `--local-dir` download.

**Cause.** Their traces lie above the folder that is published, and a remote source listed only what lay in it.

**Fix.** Every source can now list and read what lies outside the published folder, and those traces go through the same rules as a local folder's. An image keeps the downloader's notes from its layers, and a bucket is listed in the few places where traces can be.

**Tried and dropped.** A first fix gave only the names of an image's other files. It missed buckets and files of two commits, and refused a sound snapshot beside another commit's part.

**Limit.** Traces that were not copied cannot be seen, nor can those that a bucket's credentials deny. A 401 or 403 above the prefix is therefore passed over, since credentials for one prefix are common. Any other error fails the publish.

**Test.** The tests of traces above the folder in `tests/contract/publish/test_copied_downloads.py`.

**Cost.** One more listing for each folder above a bucket's prefix.

**Scripts.** `unfinished_snapshot_in_an_image_is_saved`

# An unfinished download was saved with no weights, once it was in an image or a bucket

**Found by** a model that tested the clients.

**How it showed.** `hf download --local-dir` was killed during the weights. The folder was refused, but an image of it was saved as a version of two small files.

**Cause.** The traces of a download are hidden files, and only the source for local folders looked at those.

**Fix.** A remote source's listing goes through the same rules, both for the hub's downloader and for the hidden parts of rsync, AzCopy, ModelScope and safetensors. The downloader's small notes are read from the source.

**Tried and dropped.** Refusing any `.incomplete` in a listing, on paper. A killed download leaves its part even if a later one succeeds.

**Test.** `tests/contract/publish/test_copied_downloads.py`, with images and a mock of a bucket.

**Cost.** One small read for each note. A copy's dates say nothing, so a part of an earlier commit counts although its file has been downloaded since; delete it.

**Scripts.** `unfinished_download_in_an_image_is_saved`

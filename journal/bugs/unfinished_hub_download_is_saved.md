# A folder that Hugging Face's downloader was still filling was saved

**Found by.** A model that tested the clients.

**How it showed.** The version had its configuration and no weights, for good.

**Cause.** The downloader keeps its parts under `.cache/huggingface`, or in the cache's `blobs`, named by hashes. Neither place
was looked at, and the old test used a name that the tool never makes.

**Fix.** `publish/sources/hub_downloads.py` reads the downloader's parts, locks and cached listing, for the folder itself and
those above and below it. A part whose file was finished later, or is excluded, does not count.

**Test.** `tests/publish`: three tests of downloads, the first with paths from the library itself.

**Cost.** A download of a repository's small files alone needs `--allow-incomplete`, or patterns that leave the weights out.

**Scripts.** `unfinished_hub_download_is_saved`.

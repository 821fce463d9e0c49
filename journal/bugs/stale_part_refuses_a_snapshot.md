# A leftover part refused a sound download

**Found by.** A model that read the fix of `unfinished_hub_download_is_saved.md`, which caused it.

**How it showed.** After a download of another commit or format had been killed, every snapshot of the repository was refused as unfinished.
So was a folder whose file had been downloaded later from another commit.

**Cause.** Any `.incomplete` among the cache's blobs counted, whichever file it belonged to.

**Fix.** A part in the cache counts if the snapshot's listing gives its hash to a wanted file that is missing. A part in a folder counts until
a later download of that file has finished.

**Test.** `tests/publish`, the last two tests.

**Cost.** None. Where an older downloader has kept no listing, nothing tells whose a part is, so it still counts.

**Scripts.** None.

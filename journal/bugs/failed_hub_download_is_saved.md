# A Hugging Face download that had failed was saved

**Found by.** A model that tested the fix of `unfinished_hub_download_is_saved.md`.

**How it showed.** A failed download deletes its part. A snapshot was then saved with `training_args.bin` as its only weights, and
a folder whose update had failed was saved with shards of two commits.

**Cause.** Any file with a name like weights satisfied the check, and the commits that the downloader records were not compared.

**Fix.** A trainer's state does not count as weights, and those present must have a twentieth of the size of the largest that is
wanted. A lock in the cache with no blob shows a failed download. In a folder, every file must be of the commit that was
downloaded last, or unchanged in that commit's listing.

**Test.** `tests/publish`: the tests of failed downloads and of a failed update.

**Cost.** A folder that mixes commits on purpose needs `--allow-incomplete`. A download that failed before it began the weights,
beside another format's whole weights, still looks like a choice.

**Scripts.** `failed_hub_download_is_saved`.

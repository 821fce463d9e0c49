# Another download's notes slowed a publish from a bucket

**Found by** a model that tested [the fix](unfinished_snapshot_in_an_image_is_saved.md) that caused it. No release had it.

**How it showed.** A data set of 20,000 files had been downloaded into a folder above the prefix. The publish took 15 s or more, against 1 s.

**Cause.** Every note above the prefix was read, whatever folder it was of.

**Fix.** A folder's notes are read only if one of them is of a file under the prefix.

**Test.** `test_the_notes_of_a_download_beside_the_prefix_are_not_read` in `tests/contract/publish/test_copied_downloads.py`.

**Cost.** None. A subfolder of that same large download still has all its notes read, since they tell the commit.

**Scripts.** The case `notes` of `new_checks_slow_a_publish`.

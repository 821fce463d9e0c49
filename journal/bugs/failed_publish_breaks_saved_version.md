# A failed `--in-place` publish made another version unreadable

**Found by.** A model that compared the product with others' specifications.

**How it showed.** A start of a saved version waited with a 403 from a bucket that it had never used.

**Cause.** The failed publish left a newer link for a shared file, and readers went on to the next copy only if one was gone.

**Fix.** Reads and the check before a save go on after any error of a link, and raise that error only if no copy serves. A reader
tries a link that has failed last.

**Test.** `tests/contract/origin/test_leftovers.py`, the first test.

**Cost.** Each agent pays for one failed request, or one timeout, on each bad link.

**Scripts.** `failed_publish_breaks_saved_version`, also with `--purged`.

# A hidden note that could not be read failed the publish, whatever the options

**Found by** a model that tested [the fix](unfinished_download_in_an_image_is_saved.md) that caused it. No release had it.

**How it showed.** A bucket was archived, and only the model's files were restored. `--allow-incomplete` did not help.

**Cause.** The downloader's notes were read even when that option threw the verdict away.

**Fix.** With the option they are not read. Without it the refusal names the option, since a check that could not be made has not passed.

**Test.** `test_a_note_that_cannot_be_read_is_not_needed_with_allow_incomplete` in `tests/contract/publish/test_copied_downloads.py`.

**Cost.** None.

**Scripts.** `unreadable_note_fails_a_publish`.

# A file of over 4 TiB was uploaded before it was refused

**Found by** an independent test of the limits, by a model.

**How it showed.** `publish` hashed and uploaded such a file until it was ended.

**Cause.** The size was compared only with the hashes at hand.

**Fix.** The listing is held to the same check.

**Test.** `test_a_file_of_over_4_tib_is_refused_before_its_upload_begins` in `tests/contract/publish/test_uploads.py`.

# A downloaded model could not be signed and published

**Found by** an independent test of the manual as a user follows it, by a model.

**How it showed.** `model_signing` signs the notes under `.cache/huggingface`, which no source lists. The refusal named no way out.

**Cause.** The message was the same for every missing file.

**Fix.** For a hidden path it says to sign again with `--ignore-paths`.

**Test.** `test_signed_notes_of_a_download_get_the_advice_to_sign_again` in `tests/contract/publish/test_signatures.py`.

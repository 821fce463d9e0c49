# `publish` left out hidden files that a signature lists

**Found by** an independent test of models from the field, by a model.

**How it showed.** The version was saved without them, and failed `verify --signed-by` for good.

**Cause.** The check for missing signed files skipped all that the selection did not want, which includes what only a default hides.

**Fix.** Such a file is a finding, unless the user's own patterns leave it out.

**Test.** `test_a_signed_folder_is_saved_so_that_it_passes_its_signature_or_is_refused` in `tests/contract/publish/test_signatures.py`.

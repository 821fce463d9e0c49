# An unsigned file with one of Git's names passed `--signed-by`

**Found by** an independent test of models from the field, by a model.

**How it showed.** `model_signing verify` rejected the folder, and `publish --signed-by` saved it with the added `.gitattributes`.

**Cause.** Git's paths always counted as ignored.

**Fix.** Only what the signature records as ignored does. Release 1.0 of `model_signing` records nothing, so such a model must be signed again, or published without those files.

**Test.** `test_an_unsigned_file_of_gits_is_refused_unless_the_signer_ignored_it` in `tests/contract/publish/test_signatures.py`.

# Rotating the admin token ended a publish that was under way

**Found by** an independent test of the runbooks, by a model.

**How it showed.** The publisher's cluster file had the new token before the old one was removed. The publish failed all the same, and blamed a pass that it did not have.

**Cause.** Only passes were renewed during an upload, and any token that differed from the file's was taken for one.

**Fix.** A publish, a pull and a check of a signature follow the file. If the origin refuses a token or a pass that has since been replaced, they begin again once, which also covers an upload in parts and a quick rotation.

**Test.** `test_a_publish_goes_on_with_the_token_that_its_file_has_by_then` in `tests/system/api/test_named_tokens.py`.

**Cost.** A publish that begins again reads its source and runs its `--check` again.

**Scripts.** `rotated_admin_token_ends_a_publish`

# A withdrawn token came back after a slip, or outlived a failed read

**Found by** a model that tested the guards and credentials.

**How it showed.** A typing mistake in `tokens.toml` revived a join token that an earlier edit had withdrawn. One read that failed for lack of descriptors kept a deleted token for good.

**Cause.** Enrolment had a `TokenFile` of its own, which fell back on whatever it had last loaded. `TokenFile` also noted the file as seen before it had read it.

**Fix.** A controller has one `TokenFile`. With a faulty file it keeps only the earlier tokens that the text still lists under their role, so a slip in the withdrawing edit itself revives nothing. While the file is unreadable or empty it answers 503, and it reads again at each call. `status` has a notice for both.

**Test.** `tests/contract/install/test_withdrawn_tokens.py`.

**Cost.** A slip in a role's name, or a file that the node's user cannot read, refuses calls on that node until it is mended.

**Scripts.** `withdrawn_join_token_works_again`, `deleted_token_outlives_a_failed_read`

# Servers could read the join token

**Found by** a model that tested agents without root. Script: `server_reads_the_join_token_file`.

**How it showed.** Every server read the file that `--token-file` named.

**Cause.** The agent deletes only the token in its default place, and never hid another.

**Fix.** The path is added to `hide` in the saved configuration. The file is the operator's, so it is not deleted.

**Test.** `tests/unit/install/test_token_file.py`.

**Cost.** None. A machine that 0.5.0 enrolled hides it only once it is started with `--token-file` again.

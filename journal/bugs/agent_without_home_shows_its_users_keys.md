# An agent with no `HOME` guarded no dot files

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** A server read `~/.aws/credentials` beside its script.

**Cause.** The home to guard came from the environment alone.

**Fix.** It falls back on the user database, and `/root` and each folder of `/home` are guarded too.

**Test.** `test_none_comes_with_a_program_whatever_home_is` in `tests/contract/agent/test_secrets_in_home.py`.

# A runtime with its own `HOME` saw the keys beside a program

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** With `HOME = "{cache_dir}"`, a server read `~/.tool/credentials.json` of the agent's user.

**Cause.** The rule for a dot folder's `bin` went by the server's `HOME`.

**Fix.** It goes by the guarded homes.

**Test.** `test_none_comes_with_a_program_whatever_home_is` in `tests/contract/agent/test_secrets_in_home.py`.

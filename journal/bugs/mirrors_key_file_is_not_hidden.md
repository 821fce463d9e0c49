# A mirror's key file was shown to servers

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** A server read the file that `WEIGHTLINE_MIRROR_KEYS` named, beside its script.

**Cause.** The list of key files knew only the origin's, and was made once.

**Fix.** It is made at each launch, from that variable and from the options of every store that the agent knows.

**Test.** `test_the_key_files_of_mirrors_are_hidden` in `tests/contract/agent/test_secrets.py`.

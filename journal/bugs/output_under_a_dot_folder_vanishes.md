# An output that a runtime named under a dot folder of `HOME` vanished with its server

**Found by** a model that tried to break the hiding of `HOME`'s dot files.

**How it showed.** A runtime named `~/.local/state/app/usage.jsonl`, which did not exist yet. The server wrote it with no error, and the machine never had it. Release 0.8.0 kept it. A script in `HOME` also could no longer make `~/.config`.

**Cause.** The folder above may hold keys, so it is no longer shown, and the private `HOME` took the write.

**Fix.** The start fails and names the path, as it does for a frozen folder. A cache is exempt, since it can be made again. A frozen `HOME` gets a private `.config` and `.local`.

**Tried and dropped.** Making the path was rejected on paper. Nothing says whether it is a file, and a folder called `~/.netrc` would harm the machine.

**What remains.** A path that only a script names still vanishes, since scripts try many paths that they do not need. That has a strict expected failure.

**Test.** `test_an_output_that_home_could_not_keep_fails_the_start` in `tests/contract/agent/test_secrets_in_home.py`.

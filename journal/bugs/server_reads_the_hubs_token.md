# A team's server read the agent user's token for the hub

**Found by** a model that reviewed the known issues, with a made-up token.

**How it showed.** `~/.cache/huggingface/token` was readable in every server. Looking further, we found that a script in `HOME` or a log there showed all of `HOME`, that a program in `~/.local/bin` or `~/.cargo/bin` showed the keys beside it, and that a cache which did not exist yet showed all of `~/.cache`.

**Cause.** The token was on the list of fetched files. The others came from rules that show a folder for the sake of one entry, which are right for an installation and wrong for a home.

**Fix.** The token is off the list. A dot file of the agent's `HOME` is shown only for its own sake, and folders that many programs share only by `expose`. Of `/etc/security` and `/etc/nvidia`, which can hold old passwords and a licence's token, only the settings are shown. A list of known secrets was rejected, since each new tool would reopen the hole.

**Test.** `tests/contract/agent/test_secrets_in_home.py`.

**Cost.** A `HOME` that is shown for a script's sake is frozen, so no new file can be made directly in it.

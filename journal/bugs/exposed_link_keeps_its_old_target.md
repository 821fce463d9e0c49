# An exposed link kept its old target

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** A certificate was renewed by turning a link, and the server went on reading the old one.

**Cause.** The root had a copy of the link, and the keeper followed only regular files.

**Fix.** The keeper shows the new target under the link's name, read-only, unless the way there is hidden or lies where the server can write.

**Test.** `test_a_file_that_is_shown_alone_follows_its_link_but_not_to_a_secret` in `tests/contract/agent/test_guesses.py`.

# A hidden link that was deleted and made again could get a root server killed

**Found by** a model that tried to break the agent's fixes. Script: `turned_link_kills_the_server`. No release had it.

**How it showed.** With a link made anew every 10 ms, 4 of 16 runs ended with "cannot keep the server confined".

**Cause.** The keeper [follows each hidden name](secret_that_becomes_a_link_is_readable.md) before it answers. `realpath` raises if a link goes while it reads it, and any error ends the vetting.

**Fix.** That name is skipped for that one answer.

**Test.** `test_a_link_that_goes_while_it_is_followed_ends_no_vetting` in `tests/agent/test_swapped_folders.py`.

**Still open.** At that pace most servers read 2 to 26 of 1,500 keys, where they read nearly all before links were followed. A link is then turned again before the keeper has seen its target, and an event does not say by which name a file was opened.

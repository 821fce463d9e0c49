# A server read the hub's token where `~/.cache` had been moved to another disk

**Found by** a model that tried to break the hiding of `HOME`'s dot files, with made-up tokens.

**How it showed.** `~/.cache` was a link to `/data/cache`, and the runtime's script lay in `/data`. The server read the token. The same held for `~/.config` and `~/.local`. An absent `~/.local/share/uv/python` also showed the credentials beside it.

**Cause.** Such a folder was never shown for its own sake, but it came with any folder above it other than `HOME`.

**Fix.** The folders above it are frozen, as they are above any other secret, and `~/.local/share/uv` is one of them.

**Test.** `test_none_comes_with_the_disk_that_its_folder_was_moved_to` in `tests/contract/agent/test_secrets_in_home.py`.

**Cost.** A server can make no new file directly beside the moved folder.

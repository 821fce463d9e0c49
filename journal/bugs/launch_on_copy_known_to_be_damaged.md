# A server was launched on a copy that was known to be damaged

**Found by** a model that tried the limits that the journal admitted. Script: `launch_on_copy_known_to_be_damaged`.

**How it showed.** While a start's `--with cache=` was being copied to a slow disk, its weights were damaged and `verify` withdrew the copy. The server was launched on it all the same.

**Cause.** The last check came first, and the launcher then waited for the cache folder and the name server, for up to `ready_timeout`.

**Fix.** A placed start first gets `PrepareLaunch`, which does all that may wait. Only then is the last check due, and `Servers.launch` is no longer a coroutine.

**Test.** `tests/unit/policy/agent/test_last_check.py`, the first two tests. The first fails if the launch follows the preparation directly.

**Cost.** One more turn of the event loop for each launch.

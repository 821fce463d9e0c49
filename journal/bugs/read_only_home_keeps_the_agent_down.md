# An agent could not restart on a read-only disk

**Found by** a model that tried failures from the field. Script: `read_only_home_keeps_the_agent_down`.

**How it showed.** The agent exited at each restart, and the start of its running server became `lost`.

**Cause.** It deleted a join token that was not there, which a read-only file system refuses. A store that was not writable was refused too.

**Fix.** It deletes only a token that exists. A store that is not writable is refused only while no server runs from it.

**Test.** `tests/unit/install/test_token_file.py` and `tests/system/agent/test_read_only_disks.py`.

**Cost.** None.

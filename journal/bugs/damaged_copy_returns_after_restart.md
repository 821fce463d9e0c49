# A damaged copy was listed again after a restart

**Found by** a model that tested the agent. Script: `damaged_copy_returns_after_restart`.

**How it showed.** `verify` withdrew a copy under a running server. After a restart of the agent the copy was back in `/v1/copies`, with the wrong bytes in it.

**Cause.** The withdrawal lived only in memory, and recovery lists any folder whose names and sizes are right. A new listing of the disk forgot it in the same way.

**Fix.** `policy/agent/damage.py` keeps the versions with wrong bytes across listings, and writes an empty file `manifests/NAME@TAG!damaged` for each.
The mark is not inside the copy, where it would be a stray file, and not in a new folder, which might be somebody else's. The withdrawal does not wait for it, and a failed write is tried again.
Recovery keeps a marked copy withdrawn while it is pinned, and repairs it otherwise. The first job of the new copy removes the mark. Release 0.5.0 deletes it as a stray record.

**Test.** `tests/unit/policy/agent/test_known_damage.py`, the first three tests.

**Cost.** One write and one sync for each damaged copy. The mark does not say which file is wrong, so after a restart the copy's sound files are not offered to peers until it is repaired.
An agent that dies before the mark is written, or whose disk takes no writes, still forgets. The next pin reads the copy.

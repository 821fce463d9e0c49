# A damaged copy whose folder could not be renamed was deleted

**Found by** a model that read the code of last copies, and reproduced in a test by another.

**How it showed.** On an overlay whose lower layer held the copy, moving it aside for a repair deleted all its files, though they might be the version's last.

**Cause.** The rename to `staging` could fail for any reason, such as a full disk, and the next step removed whatever was still in `copies`. Resuming a leftover did the same.

**Fix.** The step `MoveFiles` moves the files one by one, and fails rather than delete any. Only an eviction, which has its confirmation, deletes in place. Recovery keeps a staged folder that has the other half of such a move.

**Test.** `tests/contract/agent/test_salvage.py`, with a crash at each step and on a real overlay.

**Cost.** An overlay copies each file up, and the disk's other work waits for that.

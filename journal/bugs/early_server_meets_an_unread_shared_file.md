# An early server could meet rot beneath a file that it shared with an older version

**Found by** a model's reading of the code around private copies.

**How it showed.** Only on the fake machine: a start before the write-back never had the disk read beneath the files that it linked to.

**Cause.** A staged copy counted as read, since its server gets a private one. That gives way to the disk's files later, and the write-back writes only the new ones.

**Fix.** A start whose copy shares such a file gets no private copy. It waits for the write-back, and is then shielded or read for like any other.

**Test.** `test_no_private_copy_gives_way_to_a_shared_file_whose_disk_was_not_read` in `tests/unit/policy/agent/test_shielding.py`.

**Cost.** On a slow disk, such a start waits until its new files have been written.

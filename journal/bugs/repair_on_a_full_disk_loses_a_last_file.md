# A repair on a full disk lost the last bytes of a file

**Found by** a model that tested a machine's store. Script: `repair_on_a_full_disk_loses_a_last_file`.

**How it showed.** The origin had lost a large file of the only copy of a version, and a cancelled fetch had left a second link to it. The file system was nearly full. When another file of that copy was repaired, the large file vanished from every disk.

**Cause.** To give the staged copy a file of its own, `own_file` removed the link first and then copied the bytes. The copy failed for lack of room. The agent then evicted the leftover that had the other link, which it took for a spare.

**Fix.** The bytes are copied to a new name, synced, and renamed over the link. A failure or a kill leaves the link in place. Once the other link is evicted, no copy is needed.

**Test.** `test_a_linked_file_keeps_its_bytes_if_there_is_no_room_to_copy_it` in `tests/contract/agent/test_unusual_disks.py`.

**Cost.** A repair waits for such a file to reach the disk before it goes on. That was not measured.

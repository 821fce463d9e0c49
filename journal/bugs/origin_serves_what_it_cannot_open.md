# The own origin confirmed an object that it could no longer open

**Found by** a model that tested the operator's tools, as a lead. Another showed it on a real cluster.

**How it showed.** An object that had just been read was made unreadable with `chmod 0`, and `forget` let the last copy on a machine go. A deleted object and one that was replaced with other bytes were both found, as they should be.

**Cause.** The origin keeps 32 files open, by path and inode. An open file stays readable whatever its rights.

**Fix.** An open file is used again only while its device, inode, mode and change time are the same.

**Tried and dropped.** Opening the file for each request, on paper. Hundreds of readers would each take a descriptor.

**Test.** The last in `tests/contract/origin/test_disk_faults.py`.

**Cost.** None.

**Scripts.** None.

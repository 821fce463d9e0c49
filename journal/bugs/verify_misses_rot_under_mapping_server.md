# `verify` called a copy sound without reading its disk

**Found by** a model that tried the limits that the journal admitted. Script: `verify_misses_rot_under_mapping_server`.

**How it showed.** On ext4 with `data=journal`, rot under a server that had its weights mapped was not found.

**Cause.** Without direct reads the cache is dropped first, which spares mapped pages.

**Fix.** After such a read the agent looks whether any page stayed. If so, `verify` reports that it could not read the disk, and the copy does not count as scrubbed.

**Test.** The first two tests of `tests/contract/agent/test_unusual_disks.py`.

**Cost.** Such rot is still not found while the server runs. The read behind a launch accepts the cached pages, since it could otherwise never end.

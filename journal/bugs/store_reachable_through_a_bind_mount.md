# A server reached the store through another mount

**Found by** a model that tested the agent. Script: `store_reachable_through_a_bind_mount`.

**How it showed.** The store was a bind mount of a folder on a data disk. Through the disk's own path a server read and truncated another start's copy.

**Cause.** Only one path was covered.

**Fix.** Each hidden path is turned into a device and a path within its file system, and every mount that shows it or a part of it is covered, as is an overlay's upper folder. The disks' device files are covered too, which a root server could read and write before.

**Test.** `tests/agent/test_hiding.py`: `test_no_other_mount_leads_to_the_store_or_a_secret`, as root and as an ordinary user, and `test_a_root_server_finds_no_disk_device`.

**Cost.** A root server cannot use a raw disk. A daemon that acts for a server is still outside its confinement.

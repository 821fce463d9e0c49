# A restarted container read rot that was older than its restart

**Found by** an independent test of Pods, by a model.

**How it showed.** A block rotted, and 10 s later the container crashed. Its successor read wrong bytes once the pages were reclaimed, and its start stayed `running`.

**Cause.** Any read or write of the disk in the last ten minutes counted for a restart.

**Fix.** The disk is read after each request for a container, and the container waits. See [One read for each container](../one-read-for-each-container.md).

**Test.** `test_the_disk_beneath_a_resident_copy_is_read_before_each_restart` in `tests/unit/policy/agent/test_container_checks.py`.

**Cost.** Each restart, and each further container of a Pod that mounts a copy, waits for one read.

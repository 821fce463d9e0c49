# A server was moved from its private copy onto a disk that nobody had read

**Found by** an independent test of copies, by a model. Script: `start_during_a_write_back_meets_older_rot`.

**How it showed.** An early block rotted during a slow write-back. A start then ran on a private copy, lost that at the commit, and read the block.

**Cause.** A staged copy counted as read, since its server gets a private one. But the keeper took that away with no read. It also made none if the commit came between the last check and the launch.

**Fix.** The keeper always makes the private copy, and hashes the disk itself before it takes it away. If the disk is wrong, the private copy stays and the agent is told, which reads the copy and withdraws it.

**Test.** `test_a_private_copy_stays_for_as_long_as_the_disk_beneath_it_is_wrong` and the next in `tests/contract/agent/test_attaching.py`.

**Cost.** Each such server's keeper reads the copy once, and its memory is freed that much later.

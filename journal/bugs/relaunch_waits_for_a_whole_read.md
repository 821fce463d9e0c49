# A direct reader's relaunch waits for a whole read of its copy

**Found by.** An independent test of the known issues, by a model.

**How it showed.** With the catalog away, a replica with `direct_io = true` had its new server after 14.3 s, where a read of its copy took 14 s. The promise said 10 s.

**Cause.** Two promises conflict. Such a server reads the disk itself, any block of which may have rotted since the last check, and only a read of every block shows that none has. So no agent can both launch on verified bytes and do so sooner than the disk can be read.

**Fix.** None is possible, and right bytes win over time. Promise 5.2 now states its condition.

**Options, all on paper.** Launching at once and holding the server's reads gives a process in time, but no server that answers. A verified copy in memory would have to be kept for each replica's whole life, at up to 140 GB each, and a machine may run more than its memory holds. Trusting an earlier read breaks the first promise.

**Test.** `test_a_direct_reader_runs_again_as_soon_as_its_disk_has_been_read_and_found_right` replaces the script. It fails if the launch waits for anything but that read, or skips it.

**Cost.** None.

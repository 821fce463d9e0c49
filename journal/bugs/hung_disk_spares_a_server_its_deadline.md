# On a disk that took no writes, a server outlived a drain's deadline

**Found by.** An independent test of servers' lives, by a model.

**How it showed.** 45 s after a drain of 15 s, the server still ran.

**Cause.** The agent killed only the keeper's first process, which writes the log and cannot die during a write.

**Fix.** It also kills the server's parent, with which the kernel ends every process of the server. The end of a prestarted process is reported without waiting for its log.

**Test.** `test_a_server_is_killed_although_its_logs_disk_takes_no_writes`.

**Cost.** None.

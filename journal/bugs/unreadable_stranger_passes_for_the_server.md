# An unreadable stranger on a server's port passed for the server

**Found by** reading the journal, by a model.

**How it showed.** Under an agent that is not root, a program of the same user that is not dumpable could hold the port of a server that has such a process too, and the probe passed.

**Cause.** The agent looked only at `/proc/PID/fd`, which such a process closes to an ordinary user. It then gave the server the benefit of the doubt.

**Fix.** It turns to `/proc/PID/fdinfo`, which stays open to the owner of the server's user namespace, and names each socket's inode. That was tried as `nobody` on Linux 7.3.

**Test.** `test_nor_for_a_stranger_that_is_as_unreadable` in `tests/contract/agent/test_changing_machines.py`.

**Cost.** None. Before Linux 5.14 that folder shows no inodes, so there the earlier rule stays.

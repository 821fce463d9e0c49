# A container got its daemon's socket with the folder around it

**Found by** an independent reading of this round's changes to servers, by a model.

**How it showed.** Only in a test: `-v /run:/run`, `--device /dev` and `--pid=container:NAME` were accepted.

**Cause.** The refusals matched the name of the socket or the device, and not what holds it.

**Fix.** Each fails the start with the reason.

**Test.** `test_so_is_a_mount_that_holds_the_daemons_socket` and the test before it in `tests/contract/agent/test_containers.py`.

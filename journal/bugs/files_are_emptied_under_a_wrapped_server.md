# A keeper emptied the weights of a server whose wrapper had private mounts

**Found by** an independent test of servers, by a model.

**How it showed.** Some seconds after a cold start under `unshare --mount`, the server read no bytes from its files. The start stayed `running`, and `verify` passed.

**Cause.** After the write-back the keeper mounted the disk's files over the private ones, and truncated each private file that nobody had open. The new mounts did not reach a private namespace, a bind or an overlay.

**Fix.** The private copy is one mount on top of the disk's folder. It is unmounted only when the kernel finds it unused, no file of it is ever changed, and the kernel frees it with its last mount. [Giving up a private copy](../giving-up-private-copies.md) has the options.

**Test.** `test_a_wrappers_own_mount_of_a_private_copy_stays_whole_after_the_write_back` in `tests/contract/agent/test_attaching.py`, which also holds a file by `O_PATH`.

**Cost.** No start waits longer. A server that keeps one file of its private copy open now keeps the memory of all of them, and so does a wrapper with a mount of its own.

# A server under a wrapper with its own mounts read a rotated secret

**Found by** a model that tested the agent.

**How it showed.** Under a root agent, a server that ran under `unshare --user --mount` read a hidden key for good once that had been rotated.

**Cause.** The rename drops the cover in every mount namespace. Linux copies no fanotify mark to a new one, and the keeper made the new cover only in its own.

**Fix, in part.** The server's mounts are now shared, so a new cover reaches every namespace that still follows them. Such a server can read the new key until it is covered. One that makes its mounts private, as `unshare` does by default, still can for good.

**Tried and dropped.** These were weighed, and not built. Freezing under root breaks servers that write beside a secret. Refusing new mount namespaces breaks those wrappers, and rootless Podman.
A mark on the folder or the file system would make the machine's own programs wait for each keeper. The keeper could look for new namespaces and enter them, but only after the fact, and their paths differ.

**Test.** `test_a_new_cover_reaches_a_wrapper_with_mounts_of_its_own` in `tests/agent/test_replaced_secrets.py`. Its private case is an expected failure.

**Cost.** None that was seen.

**Scripts.** `wrapped_server_reads_a_rotated_secret`, which still fails with `--private`.

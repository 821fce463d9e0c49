# One file on a FUSE mount brought the whole mount

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** A runtime named a template on a shared mount, and its server overwrote another team's checkpoint there.

**Cause.** The launch never looked into a FUSE mount, in case it hung, and so showed all of it.

**Fix.** It looks into a mount on which the runtime needs a path, unless the settings give the whole mount. Such a launch now waits for a dead mount, as it always has for NFS.

**Test.** `test_a_file_on_a_fuse_mount_is_shown_alone` in `tests/contract/agent/test_guesses.py`.

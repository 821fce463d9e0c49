# All containers shared one scratch folder

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** One team's container read what another's had left in `{scratch_dir}`.

**Cause.** The path is private only in the client's mounts, so the daemon made it on the machine.

**Fix.** Such a mount becomes a `--tmpfs` of `scratch_bytes`. A wrapper that is given the path is refused.

**Test.** `test_each_container_has_a_scratch_folder_of_its_own` in `tests/contract/agent/test_containers.py`.

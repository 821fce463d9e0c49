# A container with `--ipc=host` changed a copy in memory

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** It overwrote another team's pinned release in `/dev/shm`.

**Cause.** Those copies were safe only because each confined server has its own `/dev/shm`.

**Fix.** The agent covers its folder there with `--tmpfs`. It cannot do so for a wrapper, whose operator must move `memory_dir`.

**Test.** `test_the_machines_shared_memory_comes_without_the_copies_in_it` in `tests/contract/agent/test_containers.py`.

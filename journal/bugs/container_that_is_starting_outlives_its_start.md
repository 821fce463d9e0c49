# A container that was still starting outlived its start

**Found by** an independent test of what servers can reach, by a model.

**How it showed.** With a stand-in for a slow daemon, it began on GPUs that had been freed.

**Cause.** `docker ps` lists only running containers.

**Fix.** The agent lists with `--all`, and removes with `rm --force`.

**Test.** `test_a_container_that_has_not_begun_to_run_goes_with_its_start` in `tests/contract/agent/test_containers.py`.

# An attachment was verified on a new disk and mounted from the old

**Found by** an independent test of the core, by a model.

**How it showed.** Another disk was mounted on the store under a running server. Its `on_attach` then read wrong bytes from the old disk, and the replica was listed with the adapter.

**Cause.** A keeper finds a copy by its path among its own mounts, which a new mount need not reach.

**Fix.** Before each new load, the agent compares what that path means in the keeper's table of mounts and in its own. That asks no disk, and works for keepers of 0.7.0. If they differ, a deployment's replica or a prestarted process is stopped and replaced. Any other server runs on, and the load fails with `cannot_load`.

**Test.** `test_no_copy_is_mounted_from_a_disk_that_only_the_keeper_still_has` in `tests/contract/agent/test_attaching.py`.

**Cost.** Two tables of mounts are read for each load.

# A `pin` start lost its files when the agent was killed with its other processes

**Found by** an independent test of stored bytes, by a model.

**How it showed.** All of the agent's processes were killed while the machine stayed up. The start failed with `machine_restarted` although its outside server ran on, and the next start evicted its copy and took its GPU.

**Cause.** The only record of a running pin was in the memory of one keeper. Its death was taken for a reboot.

**Fix.** Each running pin also has a file with the agent's credentials, which names the boot. The start is `running` only once that file is written, and `stopped` once it has gone. [The pin book](../pin-book.md) had rejected a file in the store, which waits for that disk and comes back with an old one. A file in `/dev/shm` would end with the agent's container, and the catalog's own record is no help while the catalog is away.

**Test.** `test_one_that_runs_outlasts_all_of_the_agents_processes_and_keeps_its_gpus` in `tests/contract/agent/test_pin_book.py`.

**Cost.** One small file for each `pin` start, which is not synced. Such a start fails if the disk of the credentials is full. In a local cluster, `fault kill` no longer ends it, since the boot stays the same.

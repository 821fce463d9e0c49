# An agent kills the servers of a contained agent whose store has the same path (open)

**Found by** the fault suite, with `--seed 7203 --hosts --stubborn`.

**How it showed.** A start failed with `keeper_killed` 0.05 s after it began to run, and no fault had killed a keeper. A clone of m0 had taken the name while m0's agent was down. The clone's log says that it launched the start at 14:33:04.349. The log of the original agent, which was restarting, says that it adopted that server at 04.456. The clone saw the keeper killed at 04.482.

**Cause.** An agent takes for its own every process in `/proc` whose environment names its store's path. The suite's clone has another folder at the same path, and a PID namespace below the original's, so the original sees its processes. By reading, the keeper's notes then give a process id of the inner namespace, the adopter cannot attach to it, concludes that the keeper was killed, and kills its session. Separate machines cannot meet this. An agent on a host beside one in a container can.

**Fix.** None was tried. An agent's own servers also run in inner namespaces with another view of the store, and must be found on a wiped or hung disk, so neither the namespace nor the folder tells them apart. A filter that errs would give a running server's GPUs away. One way is for keepers and servers to carry their agent's PID namespace in their environment. The checker is right and was left as it is, so a run in which a clone launches a server as the original restarts can fail again.

**Test.** `tests/agent/test_neighbours.py`, a strict expected failure, shows that such a process is taken for a survivor.

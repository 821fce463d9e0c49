# An agent killed the servers of a contained agent whose store has the same path

**Found by** the fault suite, with `--seed 7203 --hosts --stubborn`.

**How it showed.** A start failed with `keeper_killed` 0.05 s after it began to run, and no fault had killed a keeper. A clone of m0 had taken the name while m0's agent was down. The clone's log says that it launched the start at 14:33:04.349. The log of the original agent, which was restarting, says that it adopted that server at 04.456. The clone saw the keeper killed at 04.482.

**Cause.** An agent took for its own every process in `/proc` whose environment named its store's path. The suite's clone has another folder at the same path, and a PID namespace below the original's, so the original sees its processes. By reading, the keeper's notes then give a process id of the inner namespace, the adopter cannot attach to it, concludes that the keeper was killed, and kills its session. Separate machines cannot meet this. An agent on a host beside one in a container can.

**Fix.** A process that names the path is judged by its keeper, or else by its eldest ancestor that names it. It is the agent's own if the path leads both to the same folder of the same file system, as their
tables of mounts say. That asks no disk, outlasts a wipe, and needs nothing new of a keeper. If the folders differ, the agent may have restarted in new mounts with another disk. So a keeper now also carries the place of its agent's credentials,
which a clone has only a copy of. A keeper of 0.5.0 lacks that, and counts as the agent's own if it is in the agent's PID namespace. A confined server with no keeper shows only a cover at the path. It is killed as before, as its own agent would do.

**What lost.** The store's inode changes when it is wiped under running servers, whose GPUs would then be given away. The PID namespace alone misses containers that share the host's.

**Test.** `tests/contract/agent/test_neighbours.py`. Four of its cases failed before the fix. The other six hold an agent to adopting its own servers, also those of 0.5.0, after a wipe or a change of disk.

**Cost.** A few reads of `/proc` for each server's process when an agent starts. A neighbour of 0.5.0 that shares the PID namespace is still mistaken, as it mistakes this agent, until the servers that it launched have ended.

# A server's namespaces, and a keeper in two processes

**Problem.** Release 0.3.0 made the whole store read-only to a server, and tracked its processes as a subreaper. Four things went wrong.

- A param such as `../OTHER/model.gguf` made a server read a copy that it had not pinned. Hiding the store is not enough, since `/proc/PID/root` of another server leads to that server's copy.
- When a keeper was killed, the agent looked for the start's processes by their environment. vLLM's workers overwrite theirs, so they kept GPUs that were handed out again.
- The keeper wrote the log in the loop that passed on signals. On a disk capped at 20 operations a second, a SIGTERM came 21 s late.
- The exit status was a file's name, so on a read-only disk every exit was reported as a killed keeper.

We had turned down a PID namespace because a server's own idea of its id is then wrong outside ([pins-and-adoption.md](pins-and-adoption.md)). That was the wrong weighing: it is the only
tool without privileges that mends the first two.

## Who is the first process

A process cannot enter a new PID namespace; only its children can. So the keeper must fork, and the question is what becomes of the original.

| Option | Trouble |
|---|---|
| It exits, and a thread of the child writes the log | A thread that is stuck on a disk keeps its process from ending, and that end is what frees the GPUs. An agent that scans `/proc` during the fork can miss both. |
| It only waits | A process for nothing, and the log still needs a thread |
| **It writes the log** | Output takes one more pipe |

The child never touches a disk, and the agent signals and watches only the child. Readiness, the exit status and the last 64 KiB of output are appended to the memory file that already held the charter.
Readiness waits up to a second for the log, so that a client who sees `running` finds the ready line.

1,000 confined `sleep` servers on 20 agents, one run each, on a shared 32-core machine at a load average of 17 or more:

| | Keepers' proportional memory | Keepers' CPU | Request to all running |
|---|---|---|---|
| 0.3.0 | 3.3 GB | 9.0 s | 1.3 s |
| Two processes | 4.0 GB | 8.9 s | 1.6 s |

If either process is killed, the other says so and the server is killed. We first missed the case in which both are: nobody is left to write the note, so the agent takes the closing of their pipe as the sign.

## Paths that are the same everywhere

The mount point must exist on every machine, without root and without changing the machine. A tmpfs over `/mnt` or `/run` would hide what servers need, and a new root takes a bind for every top-level folder.
`/dev/shm` needs a private layer anyway, so the folders are mounted under it. Each copy is also mounted at its own path, which keeps a start's `model_dir` true inside the server.

The layer is a tmpfs with a bind of each entry that was there. An overlay was not built: it needs Linux 5.11 in a user namespace, hides the mounts below it, and leaves undefined what a server sees of later
changes, while local clusters keep live files there.

## Whose port it is

A port cannot be handed to a program that opens its own, and holding it would keep the server out. So the agent checks afterwards: the sockets that listen on the port, from `/proc/net/tcp`, must be among the
descriptors of the keeper's descendants. That search is made once. Later probes read one link, to see that the server still holds the same socket.

## Containers

The check for a container succeeds only by printing nothing with status 0. The opposite rule, that a failing `docker inspect` means gone, would free the GPUs whenever the daemon is down.
The agent runs these commands, not the keeper, because they are needed most when the keeper was killed. A keeper with such commands stays until an agent has run them.
If the keeper is killed while no agent runs, the commands are lost with it.

## Health across a restart of the agent
An adopted server had no trouble until its first probe ended, so a hung one got traffic again for 5 s. Holding every adopted server out of traffic until
a probe passes would make each agent upgrade drop healthy endpoints. Instead the agent writes each change of verdict to the keeper's notes, and the next
agent's first report carries it. A server that hangs while no agent runs is noticed by the first probe, within the usual 5 s.

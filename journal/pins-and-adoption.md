# Pins without a record on disk

**Problem.** A pin must outlive an agent crash, a start must launch at most once, and a warm start may add only 100 ms. The first
design had a synced pin record before `placed` and a synced launch record before the launch: two flushes on every start's path,
queued behind whatever a fetch is writing to the same disk.

## Between the pin and the launch

0.1.0 kept no record at all, and let only the process that granted a pin launch it. That is safe, but a start whose agent died after
reporting the pin failed with `machine_restarted`. We had put that window at some tens of milliseconds. It is longer: the scheduler
commits `placed` for an agent that is dead already, and a cut-off or paused agent stays in the window for as long as the cut lasts.

To launch in its predecessor's place, an agent needs proof that the predecessor did not.

| Where the proof is kept | Trouble |
|---|---|
| Nowhere (0.1.0) | The start fails |
| A synced file, deleted and synced again before the launch | Two flushes a start. A disk that is rolled back brings the file back, and the start launches twice |
| A file under `/run` or `/dev/shm` | No flush and no rollback, but a second place to configure, to protect from servers and to clean |
| **The memory file of the keeper that will run the server** | The keeper must exist before the pin is reported. It mostly does, since it is started during the fetch or re-read |

The launch overwrites the pin with the charter, so one record says either "never launched" or "this server", and both end with the machine.

| The agent dies | What follows |
|---|---|
| After pinning, and the start is still queued | The new agent evicts nothing before its first orders, drops the record, verifies the copy and pins again |
| After `placed`, before the launch | The record names the attempt and incarnation that `placed` names. The new agent re-reads the copy, empties the record and launches |
| After the launch | The keeper holds the charter, and the new agent adopts the server |
| With the machine | No record and no server is left, and the start fails with `machine_restarted` |

A review found what the shortcut had skipped: only waiting starts had their copy compared with the saved manifest, so a disk swapped under an inherited pin
would have been launched. The comparison now covers every start that has no server yet.

A crash in the few system calls between emptying the record and writing the charter still fails the start. It cannot launch it twice.

## Where the record of a running server lives

| Option | Trouble |
|---|---|
| A file with a process id, and a lock | Wrong after an old or emptied disk under live servers: their GPUs would be booked twice. Ids are reused. |
| A cgroup or a systemd unit | Needs delegation or root |
| A PID namespace | Kills the tree neatly, but the server's own idea of its id is wrong for every outside tool |
| **A keeper process that holds the record in a memory file** | One small process for each server, and a scan of `/proc` when the agent starts |

The keeper is a subreaper, so it outlives every descendant, however they detach; "the keeper has exited" is the fact that frees the
pin and the GPUs. The record cannot be stale, since it ends with the process. A launch is one step: the agent writes the record and
closes a pipe, and the keeper runs the server only if the record is whole, so a crash at any point leaves either no server or one
that can be adopted. If a keeper is killed, the agent finds the start's processes by their environment and kills them first; a
descendant that has cleared its environment is then missed. That is why servers [now have a PID namespace](server-namespaces.md) as well.

A keeper takes 19 ms of CPU to start, so it is started while the copy is being fetched or re-read.

## What does reach the disk

A new copy takes two rounds of syncs: its blobs, lists, manifest and folder together, then the rename that makes it exist. Blobs are
fetched in place and have no rename of their own, since only a copy's folder says that they are whole.

We did not sync deletions, thinking that a deleted file which comes back does no harm. Cutting the power after each step on a fake
disk showed victims coming back beside the file that had taken their space, over the cap. Deletions are now synced before the
space is reused.

## Costs

On a shared 32-core VM (`bench/agent_costs.py`, `bench/agent_fleet.py`):

| | Measured | Load average |
|---|---|---|
| Warm start of a small model, request to `running`, checksum server | p50 57 ms, p99 89 ms; the server alone 11 and 16 ms | 50-65 |
| The same with a confined Python server | p50 76 ms, p99 241 ms; alone 29 and 37 ms | 50-65 |
| 1,000 agents | up in 24 s; idle, each 0.17% of a core (at most 0.21%) and 33 MB | 95-140 |

The 241 ms looked like a cost of confinement, and was not. The server alone had been timed in a separate series, at another moment's load. Alternating the two, 150
times each on 11 cores of their own, with a one-file model:

| | The server alone, p50 / p99 | Request to `running` | Of which until `placed` |
|---|---|---|---|
| Quiet | 16 / 23 ms | 38 / 55 ms | 10 / 22 ms |
| With 22 busy loops on those cores | 120 / 281 ms | 212 / 288 ms | 50 / 99 ms |

Under such load the tail is the server's own wait for a core. So nothing was changed; a keeper standing by on every idle machine would save its 19 ms at most, for a process each.

## Is a pin in a process enough?

Promise 1 needs a pin to last as long as a server may use the copy, or may yet be launched on it. The record can be lost in two ways. If the machine restarts, the server is
gone too. If the keeper is killed, the agent kills the start's processes before it frees anything, and a pin that was not yet launched can only be launched by the agent that
granted it. In both cases the start fails with a reason. A record on disk would protect a copy that nothing can use any more, so we keep none.

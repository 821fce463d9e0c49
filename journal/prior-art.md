# What the design takes from other systems, and what it rejects

This rests on a survey of these systems' source code, documentation and paper abstracts. None was run, and the constants are
their defaults. Our own numbers are in [placement-and-warming.md](placement-and-warming.md).

The survey's main finding is a gap. Schedulers know where data is but do not control it; caches and peer distributors control
data but do not know what will be scheduled. The nearest stack, OME with Dragonfly, has verified copies and peer transfer, but
no pin and no placement that looks at a transfer under way. None of them copies data ahead of a burst that has just begun.

## Data locality in cluster schedulers

| System | What it does | Taken | Rejected, and why |
|---|---|---|---|
| Kubernetes ImageLocality | Adds up to 100 points for an image, scaled by the share of nodes that hold it. A node reports its 50 largest images every 30 s | Filter, then choose, then book at once in memory. A reason for each rejected machine. It is also our baseline | Locality as a score. It is weakest when copies are rarest: a 140 GB image on one of 2,000 nodes scores 4 of 100. A pull under way scores nothing, so a burst cannot join one |
| Borg | Prefers machines that hold a task's packages, and spreads packages by trees and torrents. About 80% of a 25 s start is installing them | Immutable data, locality and fan-out belong in one system | Nothing; it stops short of fetching ahead |
| Dask, ServerlessLLM | Choose the worker with the least estimated time to start | The unit. We compare seconds to ready, so a re-read, shared files and a half-done fetch need no weights between them | ServerlessLLM never makes a new copy, so a burst is capped by the copies made at registration |
| Delay scheduling | A job waits a bounded time for a local slot | The converse: a start takes a slot at once, and moves if a better one appears | Waiting. It works because Hadoop tasks end within seconds; a model server holds its GPUs for hours |
| Quincy, Firmament | Solve all placements together as a min-cost flow | Nothing | A solver's latency and opacity. Starts average under one a second, and what is left of our wait comes from copies that do not exist, which no assignment can fix |
| Ray | Spreads load, picking at random among the best fifth of nodes | Nothing | Spreading. It leaves no whole machine for an 8-GPU start, and no idle machine to warm |
| ModelMesh | One LRU cache over all pods. It adds copies with request rate and will not evict within 10 minutes | Copies follow demand, and the cluster is one cache | A minimum age against churn. It is a time constant, wrong at any other scale. We ask that a new copy be worth three times what it evicts |
| Nomad | Plans optimistically; the leader checks each plan as it commits | The check at commit, which is our fence | Several schedulers. One is enough at 60 µs a placement |

## Garbage collection in image caches

| System | What it does | Taken | Rejected, and why |
|---|---|---|---|
| kubelet | Every 5 minutes, at 85% full, deletes unused images by LRU down to 80%. Lists first and deletes later, with no lock against starts | LRU, as what an agent falls back on without guidance, and as the yardstick for the warming budget | Sweeps and watermarks: a burst needs room now, and room freed early is copies lost for nothing. A minimum age in place of a lock: that race has been open since 2015 |
| containerd | A lease protects content before it has a user. Commit is fsync, check, rename, fsync the directory | The commit order, and a reservation before the first byte | Leases that expire. A pin has no timer, because a server may outlive any timer |
| Nix | A process registers a temporary root under the collector's lock. A path is invalidated before its files go | One lock settles pin against evict, on the machine. Unlist, then delete | Collection without fsync, its default |
| BuildKit | Ordered rules by age and size; marks a record deleted before removing it | Marking first, so a crash in the middle is safe | Rules that an operator must tune |
| Kraken, Dragonfly | Timed sweeps by idle time or watermarks. Dragonfly deletes first and tells its scheduler afterwards | Dragonfly's persistent replicas, as `warm --keep`. A record of a copy is only a hint | Idle time as the measure: the copy that matters most is often one that has never been used, of a release or on an idle machine |
| Hugging Face cache | Blobs by hash, with snapshots of symlinks. No eviction | One stored copy of a file that versions share | Symlinks, which break in containers and for code that resolves paths. We use hard links |
| Owl | A central tracker chooses what each peer evicts, preferring what is common | The scheduler ranks copies with the whole cluster in view, and rarity counts | The centre having the last word. Our ranking is advice, so an agent that is cut off still evicts |
| GDSF, LFUDA | Aged frequency, times cost over size | Aged frequency. Our cost is proportional to size, so size drops out, as in LFUDA | Counting hits. A hit on one of 200 free copies saves nothing, so we count the starts that this copy alone would spare |
| S3-FIFO, LRB | Filter out objects used once; learn Belady's choice | A model wanted only once is never warmed | A learnt evictor. Eviction order is the smaller lever; the large ones make copies that no miss has asked for |

## What none of them had
- **A copy is worth something only beside free GPUs.** Every cache above values an object by its use. Here the same copy is
  worth a start on an idle machine and nothing on a full one, so supply is counted in free slots.
- **Fetching ahead, sized from a burst's own rate.** Preheating exists in all six products compared, but a person must ask for it.
- **Spare receivers.** A queued start is not yet bound to its machine, so a slow or dead machine costs a move instead of a second fetch.

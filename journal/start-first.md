# Start first, and evict afterwards

## The problem

A copy with fewer than three custodians is evicted only after the origin has hashed it. A version that was larger than the free space waited for that,
and the origin hashed all machines' victims side by side. So `sole-victims` took over 5 floors with one store or the default mirror, with the links idle for most of that time.
The least that it can take is one floor, since nothing that a server needs depends on the victims.

## What was chosen

The copy is fetched or rebuilt into the tmpfs that [releases in memory](releases-in-memory.md) already use, and is listed, pinned and served like them.
It is then written as a *backing*, which is how a kept release reaches the disk, and which evicts with every check. So `forget`, `drain`, `verify`, recovery and the fan-out needed no new case.

| Question | Answer | Why |
|---|---|---|
| When is memory taken? | When the checks' measured rate says that they would outlast the head start by 0.4 s | A server keeps that memory for its whole life, and the kernel cannot reclaim it |
| When do the checks go on? | Once the copy is listed, behind fetches at the origin | The origin's rate is shared, so overlapping them would gain nothing. A start that is stopped in mid-fetch evicts nothing |
| How does the memory come back? | When no start has the copy, a folder of links to the backing replaces the link into memory | The existing way, a repair from the backing, takes the copy out of the catalog for one whole read, and ends its custody |
| Who may rely on it? | Nobody, until the backing is listed | 0.9.0's controllers assume that only versions published with `--in-memory` can be lost in a reboot, so agents wait for format 6 |
| Who does not get it? | Pods, `pin` starts and runtimes with `direct_io` | A tmpfs has no direct reads before Linux 6.6. A Pod says how it reads only at its mount, and an outside server may see only the store's folder |
| And a release for memory that must be written? | It waits for its room | It is the next release's base. From memory it made that one be written too, which the fault suite of such releases forbids |

For a start that must still wait, the own origin serves the oldest question first, and one read in four in turn, so that no start seems stalled. With H for the time to hash all the victims,
the last start still takes H and one fetch, which is the bound: each of those bytes must be read before its machine has room. The mean falls, since the first machines fetch meanwhile.
A machine asks about four victims at a time, so one with more goes round the queue again.

## Where the time goes

This is `sole-victims` with seed 7 and one store: 16 replicas, and a floor of 8 s. Its quiet spell was cut from 80 s to 12 s. 0.9.0 and `81f29dd1` ran in turn, three times each, on a quiet machine of 32 cores.
The table has the first run of each, in seconds after the request.

| | 0.9.0: half | 90% | last | Now: half | 90% | last |
|---|---|---|---|---|---|---|
| The fetch began | 0.03 | 0.04 | 0.04 | 0.04 | 0.05 | 0.05 |
| Fetched | 39.93 | 40.26 | 40.31 | 8.56 | 8.59 | 8.59 |
| Ready | 40.28 | 40.44 | 40.48 | 8.76 | 8.78 | 8.78 |

The links carried bytes for 8 s in both. They were idle for 31.8 s before, and for 0.52 s now, which includes learning the checks' rate and beginning again. There is no tail.

| Case | 0.9.0 | Now |
|---|---|---|
| p99 in floors, with one store | 5.06, 5.08, 5.09 | 1.10, 1.11, 1.10 |
| The same with the default mirror | 5.93, 6.20, 6.37 | 1.11, 1.13, 1.11 |
| The slowest of three reloads that evict a last copy, in seconds. The first, which evicts none, takes 0.4 to 0.6 | 9.4, 9.4, 9.4 | 0.6, 0.6, 0.6 |
| 9 replicas whose version exceeds the memory, on disks of unlimited speed: the mean in floors | 3.23, 3.23, 3.22 | 2.59, 2.63, 2.62 |
| Their p99, whose bound is 3.25 less the head start | 3.26, 3.24, 3.23 | **3.42, 3.57, 3.42** |

The first three rows are the gain of starting from memory, and the last two show the order at the origin, which is all of this that they use. Their p99 **rose**, which was not traced.
Those starts now also read their disks once, which 0.9.0 did not, so the order may not be the only cause.

In the simulator, `preempting-burst` on 22 machines fell from 1.60 floors to 1.04 at the own origin, and from 2.31 to 1.04 at a bucket that is read whole.

## What failed

- **Taking memory whenever a check had to read**, with no head start. It was a little quicker in one burst, at 1.12 floors against 1.19. But in mixed traffic on small disks, with an origin that hashes eight times as fast as a link, it took memory
  22 to 42 times a run where the head start would have hidden the wait. The mean wait over six seeds rose from 3.73 to 3.85 s. With the estimate it takes memory 1 to 5 times, and the mean is 3.71 s.
  That is also why the head start was not deleted. It is free where it is enough, and it is all that a version larger than the memory gets.
- **Two evictions that asked about one victim**, one of them giving way, called each other's question off for ever. The reserve had avoided that only by asking last. The simulation found it, and a wait now remembers that somebody is in a hurry.
- **A bare folder**, left by a loss of power, counted as an earlier fetch and kept a start from memory. The simulation found that too.
- **A crash threw the fetch away**, since recovery cleared every unfinished folder in memory. It now resumes.
- **An idle copy that no victim could make room for** held its memory for an hour. It now goes at once, after its own checks.

## What it costs

- A machine's memory for the life of the server, up to `memory_bytes`, and that much less for resident copies.
- The origin sends 1.11 to 1.13 copies in that burst, where it sent 1.01 to 1.07. The abandoned head start is the likely cause.
- A copy that is damaged or lost before it is written is fetched again whole.
- A stream whose releases come faster than the origin hashes them fills the memory, and then waits as before.

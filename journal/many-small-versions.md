# Thousands of small versions on one machine

## The problem

Pinning 300 adapters of 200 kB on one machine took 74 to 88 s, and four times as long for twice as many. A model of 20 MB waited 16 s behind 150 of them. `explain` said that the disk was slow, even on a tmpfs.

A profile of 300 showed 39 of the agent's 49 s in its state machine. Each pin causes about fifteen events, and each event took a step over every start and built a whole report.
The controller used 33 s, since each commit sent whole orders, and each version's fan-out searched all of the machine's starts.

## Options

| Option | Verdict |
|---|---|
| Send changes in place of whole states | It needs acknowledgements and a way to catch up, in three kinds of message. Not built |
| Keep an index for each question that a step asks | Each is state that can go stale. Only a filter with no memory was kept: a step passes over starts that are running or waiting in line |
| Handle a whole state less often the larger it is | Chosen. The agent rests after a costly step or report, in proportion to its processor time. Controllers go by the size, so that simulations stay exact |
| Work on all pins at once | They fill the disk's queue ahead of every other start. Small ones now stand in a line, with 16 to 64 at work |

Routine events share a step, but a check that allows a launch is always judged after a step on the newest orders. Disk jobs on staged folders share a thread and their last sync.

## What a stalled start waits for

The reason was a guess: work that stood still for 3 s was put down to the disk, and an operation's wall time marked the disk as slow. Both also count waits for the interpreter and for a core.
Now the agent reads the state of its oldest disk threads from `/proc` twice a second. One that sleeps in the kernel waits for the disk. One that is runnable, or keeps waking on a lock, waits for the agent.

## Figures

The workload is that of `python -m bench.many_versions`. Agent, controller, origin and clients shared four cores of a machine whose load was 36 to 66 on 32 cores, so read these as sizes. Most are single runs.

| After | 300 versions | 3,000 | A cold start of 20 MB amid 300; amid 3,000 |
|---|---|---|---|
| A book in place of a process for each pin (profiled) | 59 s | | 48 s |
| Shared steps, the line, paced orders and advice, shared disk jobs | 8.6 s | | 2.6 s |
| One stripe and one range for up to 512 KiB | 7.6 to 8.0 s | 119 s (profiled) | 0.4 to 2.6 s; 1.8 s |
| No search of a machine's starts or copies for each start | | 81 s | 12.6 s amid 3,000 |
| Paced guidance, and fewer garbage collections in the agent | 6.2 and 7.6 s | 64 s | 0.25 and 0.42 s; 3.8 s |
| A line of 16 to 64 that gives way for a second, on a new cluster each time | 7.8, 6.5 and 6.1 s | Not run | 2.8, 2.6 and 2.0 s |

Do not trust the cold starts of under a second. Those runs reused a cluster, which could fetch that model ahead from its past demand. The first run on a new cluster took 2.6 s, so the shorter line gained little or nothing.
In one trace, 0.56 s passed before the fetch, the fetch took 0.17 s, and 1.07 s passed from there to the pin. We suspect the store's single queue, but did not show it.

The agent grew by up to 25 MB for 300 and by 70 MB for 3,000. The targets of 2 s and 20 s are **missed** by a factor of three, and beside 3,000 pins a warm start takes 1 s.

Lines of 12, 48 and 128 took 7.7, 7.6 and 6.8 s. What is left is about 21 ms of the agent's processor time for each version, with no hot spot. It starts nine threads for each, and a fifth of its time goes to switching between them.
The next step would be one thread that takes many tiny copies from the request to the pin, and orders that leave out starts which have not changed.

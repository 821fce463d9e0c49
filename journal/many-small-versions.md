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
| Work on all pins at once | They fill the disk's queue ahead of every other start. Small ones now stand in a line, with 64 at work |

Routine events share a step, but a check that allows a launch is always judged after a step on the newest orders. Disk jobs on staged folders share a thread and their last sync.

## What a stalled start waits for

The reason was a guess: work that stood still for 3 s was put down to the disk, and an operation's wall time marked the disk as slow. Both also count waits for the interpreter and for a core.
Now the agent reads the state of its oldest disk threads from `/proc` twice a second. One that sleeps in the kernel waits for the disk. One that is runnable, or keeps waking on a lock, waits for the agent.


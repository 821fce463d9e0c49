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

The workload is that of `python -m bench.agent.many_versions`. Agent, controller, origin and clients shared four cores of a machine whose load was 36 to 66 on 32 cores, so read these as sizes. Most are single runs.

| After | 300 versions | 3,000 | A cold start of 20 MB amid 300; amid 3,000 |
|---|---|---|---|
| A book in place of a process for each pin (profiled) | 59 s | | 48 s |
| Shared steps, the line, paced orders and advice, shared disk jobs | 8.6 s | | 2.6 s |
| One stripe and one range for up to 512 KiB | 7.6 to 8.0 s | 119 s (profiled) | 0.4 to 2.6 s; 1.8 s |
| No search of a machine's starts or copies for each start | | 81 s | 12.6 s amid 3,000 |
| Paced guidance, and fewer garbage collections in the agent | 6.2 and 7.6 s | 64 s | 0.25 and 0.42 s; 3.8 s |
| A line of 16 to 64 that gives way for a second, on a new cluster each time | 7.8, 6.5 and 6.1 s | Not run | 2.8, 2.6 and 2.0 s |

Do not trust the cold starts of under a second. Those runs reused a cluster, which could fetch that model ahead from its past demand. The first run on a new cluster took 2.6 s, so the shorter line gained little or nothing.
In one trace, 0.56 s passed before the fetch, the fetch took 0.17 s, and 1.07 s passed from there to the pin. The cause is under "What held up the cold start".

The agent grew by up to 25 MB for 300 and by 70 MB for 3,000. The targets of 2 s and 20 s are **missed**, and beside 3,000 pins a warm start takes 1 s.

Lines of 12, 48 and 128 took 7.7, 7.6 and 6.8 s.

## What held up the cold start

A trace of the agent's jobs showed about fifty versions at work where the line allowed sixteen. Guidance names a version before the paced orders name its start, so the agent took it for a fetch ahead, and those stood in no line. Now they take turns too.

These runs are of 300 versions, at a load of 30 to 120. At that load the same code varies by a third, so only the gain of the cold start is beyond doubt.

| Change | 300 versions | The agent's processor time | The cold start |
|---|---|---|---|
| Before | 7.4 s | 7.5 s | 2.0 s |
| A thread waits 0.25 s for more work of its kind, where each version started nine | 7.0, 5.7 s | 5.2, 5.3 s | 2.0, 2.3 s |
| Small fetches ahead take turns as well | 6.8, 10.4, 7.0 s | 6.4, 7.3, 6.3 s | 0.9, 1.0, 0.8 s |
| The same later, at a load of 30 to 45 | 4.7, 5.4, 7.7 s | 5.4, 6.2, 8.6 s | 0.68, 0.76, 0.97 s |
| Not kept: a line of 32; of 64 | 6.3 s; 6.6 s | 6.3 s; 6.4 s | 1.8 s; 1.9 s |
| Not kept: short disk work takes turns on one lock, to save hand-offs | 6.9, 8.4 s | 6.6, 7.7 s | 1.0, 1.1 s |

Taking turns seems to cost what the threads gained, probably because fewer events share a step.
One run of 3,000 then took 87 s, of which asking took 31, with 73 s of the agent's time, 59 MB and a cold start of 2.0 s. That is slower than the 64 s above. The old code was not run beside it, so we do not know whether the load or the stricter line is the cause.

The delays that read "made no progress" had a cause in the scheduler: a start's time in line still counted as a stall once its turn had come. That clock now starts again, once for each attempt.

## Where the time goes

One run of 300 that cost the agent 6.3 s, or 21 ms for each version:

| Part | For each version | Of which |
|---|---|---|
| The event loop | 8 ms | About two thirds are steps and reports on the whole state |
| The origin's loop and client | 3 ms | A listing, a chunk list and a range |
| Threads for the disk and the fetch | 10 ms | Many short system calls, each of which hands the interpreter lock on |
| The controller, besides | 9 ms | A fifth is guidance |

In a sampled profile, a quarter of the agent's time was spent in the kernel's futex calls, and a fourteenth in ext4's search for an inode that was not lately deleted. The four clients need 1 to 2 s only to ask.
The next step would be one thread that takes many tiny copies from the request to the pin, and orders that leave out starts which have not changed.

## Whole states took the time that the pins needed

In a profile of 1,000, steps, reports and their messages were two thirds of the agent's time, and guidance was a third of the leader's. A step costs only about 2 µs a pin, but one ran whenever its rest allowed.
On busy cores it was worse, since a wait for a core during a step counted as rest. Each pair below ran at the same time on the same four cores, at a host load of 55 to 130, so compare only within a row.

| Versions | Compared | Seconds | The agent's time | The controller's | The cold start |
|---|---|---|---|---|---|
| 600 | Before; cheaper scans, an eighth of the pins at work, and plans only for the line's ends | 39.7; 37.4 | 19.3; 18.1 | 17.6; 15.0 | 6.8; 9.3 |
| 600 | Before; those, with three times the rest while only a line waits, and no wait counted as rest | 28.7; 22.4 | 16.0; 9.6 | 14.1; 7.2 | 5.7; 3.4 |
| 600 | All that with 18 at work; with 75 | 29.6; 14.7 | 12.6; 10.4 | 9.1; 5.7 | 1.5; 2.1 |
| 300, medians of three | Before; as kept, where the number at work grows as pins are granted | 13.0; 11.5 | 8.4; 6.1 | 5.9; 3.6 | 3.5; 2.5 |

So cheaper scans alone gain almost nothing, because pacing turns them into more steps. Every step still scans all pins, and the targets are still missed.
Alone on four calmer cores, 300 then took 6.5 and 6.6 s, with 5.4 s of the agent's time and cold starts of 0.68 and 0.42 s. That is within the earlier range, so the gain is shown only on busy cores.

## A profile on starved cores

One run of 1,000 at a host load of 71, with py-spy sampling the holder of the interpreter lock, took 115 s, with 26 s of the agent's time and 35 s of the controller's. The samples include waits for a core, so read the shares as sizes.

| Where | Share of its samples |
|---|---|
| The agent: steps | 42% |
| The agent: building and sending reports | 22% |
| The agent: reading and decoding messages | 11% |
| The agent: all threads of the disk and the fetch | 12% |
| The controller: guidance, of which half plans trees for a single receiver | 42% |
| The controller: the sweep of waiting starts; sending orders | 8%; 7% |

So three quarters of the agent's samples handle whole states, and indexes within a step could remove at most the first row. Linear time also needs orders and reports that carry only changes. That is not built.

One small waste remains: each step lists a waiting pin's unread copies even after the second in which they would be read first. That listing took about 3% of the agent's samples.

## More cores make it slower

On 32 quiet cores, 300 versions took 9.6 to 12.0 s, with 8.6 to 11.2 s of the agent's time, and 0.8.0 took 9.2 to 11.9 s. A run of 3,000 there was ended after 150 s, which included its publishing. On four busy cores of another host:

| Versions | The agent may use | Seconds | The agent's time, for each version |
|---|---|---|---|
| 300 | Four cores | 7.4, 7.7 | 17 ms |
| 1,500, while profiled | Four cores | 24.2 | 13 ms |
| 300 | One core | 5.7, 5.2 | 8 to 9 ms |

So up to 1,500 nothing grows as the square any more. In that profile, steps held the interpreter lock for 35% of the samples, reports for 8% and threads for 32%, and no single line of ours for over 4%.
Half of the agent's time goes when it has one core, which points to handing that lock between cores. Confining the agent is no cure, since its servers and hashers would inherit that, and a large fetch needs the cores. What remains is one thread that takes many tiny copies from the request to the pin. It was not built, and both targets are **missed**.

It is no regression: the 5 to 8 s that we had recorded for 0.8.0 were on four cores, and on the same 32 cores the two releases are alike. A trace of 100 versions showed about 300 system calls for each, besides 1,300 calls of `futex`.
In a later profile of 600, steps and reports held the lock for 38% of the samples, threads for 26% and the origin's loop for 10%, and again nothing small stood out.

## Shorter rests, and batches on one thread

We had expected something serial, such as a sync for each version. A trace of the agent's events showed two other limits, one behind the other.

**The rests.** A pin takes six steps. In a line the agent rested nine times as long as each step took, and a step's time includes the work that it does for each pin. So a step came every 130 ms,
about 37 pins were at work, and 300 needed 7 s for 4.5 s of processor time. A line now rests like any other work, and a step no longer works out checks for copies that have yet to arrive.

**The interpreter lock.** The agent's threads were put to sleep about 210 times for each version, and 25 times when the agent had one core. Each short system call gives the lock to a waiting thread,
which an idle core must first be woken for. So the disk work of a version of up to eight files and 4 MiB now joins a batch of up to 32 jobs. One thread does them in a row, and the event loop hears of them together.
If a batch takes over 50 ms and 10 ms a job, the jobs that it has not begun get threads of their own, so a slow or hanging disk is treated as before. Every sync and every check is still made, in the same order for each copy.

These are of 300 versions on 32 quiet cores. Rows with one figure are single runs of a trial, whose code is in `ef7edb42`. All but the first two are on top of the shorter rests.

| | Seconds | The agent's time | The cold start |
|---|---|---|---|
| Before, `7cbd4946` | 8.8, 10.0, 8.8 | 8.0 to 8.7 | 1.3 to 1.5 |
| Shorter rests | 8.5 | 9.5 | 1.5 |
| **Batches, as kept** | **6.2, 6.2, 6.1** | 6.1 to 6.3 | 0.9 to 1.1 |
| Not kept: a line of 64 | 8.5, 8.5, 8.3 | 9.4 to 9.7 | 2.7 to 3.0 |
| Not kept: short work takes turns on a lock; with the flushes | 8.2; 8.8 | 8.5; 8.7 | 1.6; 1.8 |
| Not kept: the worker threads share one core; with a line of 64 | 7.2; 6.6 | 7.6; 6.9 | 1.1; 2.5 |
| Not kept: the whole agent has one core | 4.4 | 3.9 | 0.7 |

Only the line of 64 took turns with the first row. Batches were not timed without the shorter rests.
Four cores of another host misled us. There the rests alone took 7.1 and 7.8 s down to 3.8, a line of 64 gave 3.1 to 3.6, and batches 3.6 and 4.4 with a quarter less processor time than the rests alone. Few cores hide the cost of the lock.

Both targets are still **missed**. The last row shows that 2 s is out of reach while each version passes through the general fetch, flush and checks in Python: that work is 13 ms a version with no handing over at all.
The four clients also need 1.5 to 2.1 s only to ask. On four busy cores, 3,000 took 32 s with the shorter rests and a line of 64, and they were not run again with batches.

A profile of the controller with 2,500 showed 7% of its time in unpacking manifests, only to learn that their versions were not from the hub. Orders no longer do that. The gain was not timed by itself.

## What still stands in the way

The leader now [leaves the fetches in a machine's line alone](what-a-start-costs.md), which halved its time for 1,000 versions. The agent was profiled again and not changed. On a busy host, its holder of the interpreter lock was in steps for 38% of the samples,
in reports and their decoding for 12%, in threads of the disk for 28% and in the origin's loop for 13%. No line of ours had over 5%. For 300 versions it took 8.2 s of processor time on eight cores, of which 38% was the kernel's, and 4.4 s on one.
A version still costs about 300 system calls, six syncs and three requests to the origin. The targets allow 6.7 ms a version, so they need a path of its own for small copies, which would be a second copy of the fetch and its checks.

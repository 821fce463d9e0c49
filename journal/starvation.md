# A controller that is short of processor time

## The problem

Two runs failed in the same way. Under 15 busy loops a core, with the fault suite at `nice` 5 or 10, answers took over 10 s and the lead
passed round and round. With 1,000 real agents filling their disks on 22 cores, the lead changed ten times and 494 machines were silent at once.

Both repeat on fewer cores at the same ratio. A controller's clock for blaming others, `awake_s`, left out only standstills of over 0.25 s.
A starved process rarely stands still for that long: it runs for 3 ms and waits for 100. So each standby found that the leader had been quiet
for 0.8 s of its own full-speed time, took over, and was as slow itself. Doubling the patience after each change did not help, because it applied
only while the leader's pulses arrived in time, and they were late too.

## Options

| Option | Verdict |
|---|---|
| Longer limits for everyone | Breaks the 3 s failover. Not built |
| Patience that follows the recent gaps between commits | An election in etcd is such a gap, and would slow the next real failover. Not built |
| The leader announces that it is starved | Backwards: a starved leader should be replaced if a standby is not. Not built |
| **Leave the controller's own waits for a core out of its clock** | The kernel counts them (`/proc/thread-self/schedstat`). One line then stretches every limit that blames another node: the lead, the mesh's redialling, fitness and silence. The clock keeps at least a tenth of its pace |
| **Raise the controller's priority where that is allowed** | It removes the cause, but needs root or the unit's `Nice=`. Linux may share a core out by session first, so the session's weight is raised too |
| **Do less when idle** | The supervisor asked etcd three things ten times a second. It now asks one, and the others twice a second while nothing changes |

Fencing is untouched: these limits decide only when a standby tries.

## What each gave

Fault suite, seed 8, `--hosts --controllers 5 --machines 6`, 180 s, 15 loops a core on 4 cores (3 for the last row), the whole suite under `nice`. One run each.
A slower suite gets through fewer faults, so the rows did not have the same number.

| `nice` | Code | Terms | Controllers sent their agents away | `slow_answer` | The client's longest stall, s |
|---|---|---|---|---|---|
| 5 | 0.2.0 | 13 | 17 times | **7** | 12.5 |
| 5 | The clock and less polling, with priority denied | 4 | 2 times | **32** | 13.5 |
| 10 | All three | 2 | 4 times | **Stopped unfinished at 400 s** | 10.0 |

The lead was now steady, and the late answers stayed. They were the client's: it shares its event loop with the code that injects faults, and stood still for 13.4 s
of the 13.5 to 16.8 s of most late calls, during one power loss. At `nice` 10 it stood still for 232 s of 337, and for all but half a second of each late call.
[The fault suite](fault-testing.md#starvation) can therefore now starve the nodes and not the client.

That at once found a real fault. At `nice` 10 a restarted controller took 57 to 90 s over its imports, because it raised its priority only after them.

The slow clock also did harm. It told a controller when an outage had outlasted a failover, after which calls are held for 1 s and not 6. With priority denied,
restarted controllers went on holding calls, whose handshakes had already taken about 4 s: 16 of 9,598 answers came after 10.1 to 10.8 s. That limit now goes by the
real clock, and a controller that has never had a mirror holds no call for long.

**With priority denied and the client unstarved, the run still fails.** The one run after that fix was worse: 903 late answers, and no convergence after a restart of all five.
One controller answered nothing for 70 s. It looks like a collapse: callers that time out come back with new TLS handshakes, which take all of its 2% of a core.
The API has since gone behind the agents' newest-first queue, and [handshakes cost a seventh as much](reconnect-storms.md). **The run still fails**, in two runs of two
(`--no-priority`, 3 cores of a shared host). At a host load of 20 to 70 on 32 cores, no answer was late and the lead was steady. But after a kill of all five, the imports
took 60 s (0.7 s of processor time, with no large part) and reopening took 40 s more, against a limit of 90 s. At a host load of 45 to 190, so with other work on
the same cores, 1,548 answers were late and the catalog stayed closed. Neither run had a wrong answer. Not tried: counting a call's deadline from when the kernel received it.

Without priority, a controller on 2% of a core is still slow: the median answer took 1.7 s, against 1.3 s before. Its profile is flat, mostly system calls for
batches that already grow under pressure, so nothing more was tried.

`python -m bench.real_fleet --machines 500 --seed 61 mixed` on 11 cores, one run each. Three changes of leader are the run's own faults.

| | Changes of leader | Most machines silent | Longest answer while filling, s |
|---|---|---|---|
| 0.2.0 | 19 | 380 | 6.8 |
| Now | 3 | 6 | 5.6 |

We blamed that answer on the probe, which shared the player's interpreter. That was mostly wrong: from a process of its own, with priority, it took 4.4 s
(3 changes of leader, 2 machines silent). With 45 agents a core, ten steps of `nice` still leave the leader only about a sixth of one. We did not trace the call itself.

## Without priority: work that cost more when it failed

We ran five controllers, four agents and the origin on two cores, beside 30 busy loops, with priority denied (seed 8, 90 s). At `nice` 5 a controller's main thread got 14 to 17 ms
of each second. The catalog closed for 76 s with no fault to blame, and the logs showed why.

| What failed | What it cost | Now |
|---|---|---|
| The supervisor's calls to its own etcd passed their 1 s, so nobody announced a leader | After 15 s every supervisor stopped a healthy etcd, and the restart passed its limits too | Limits are multiplied by the clock's *stretch*, which follows the waits for a core, up to ten |
| A replica's measured lag changed | Each change woke all five supervisors for three calls to etcd and a further pulse | Only a change of substance does. Polls and pulses also slow down with the stretch |
| A call's deadline was cut by a guess at how long it had waited unread | Calls got 2 s where a write took 4, so nearly all were done, refused and sent again | The deadline runs from when the kernel received the call, or its connection |
| With the longer deadline, every call was taken up | More connections, more handshakes, turns of 1.5 s, and almost no write finished | A starved controller that is behind works on four calls of a kind and refuses the rest before any work. It shakes one hand a turn |
| The leader looked for old history that did not exist | Up to three reads between any two batches | It looks only if there is some |

| The nodes' `nice` | Code | Answers after 10 s | Longest outage with a majority, s | Other violations |
|---|---|---|---|---|
| 0 | 0.4.0 | 833 | 60.6 | No convergence; a client unserved for 74 s |
| 0 | These changes, and short turns (below) | 0 | 8.2 | A client unserved for 63 s across a restart of all. No convergence: a clone had taken a machine's name in that outage, and the suite did not restart the original |
| 0 | These changes | 1 | 16.8 | A client unserved for up to 51 s, twice |
| 5 | Before these changes | 166 | 76.1 | No convergence; a client unserved for 89 s |
| 5 | These changes, and short turns | 154 | 38.3 | No convergence; a client unserved for 84 s |
| 5 | These changes | 5, the longest seen 11.1 s | 14.5 | A client unserved for 30 s; a silent machine's server was offered too long |

One run each, on a host whose other work varied from a load of 50 to 400, and a slower run draws other faults. No answer was wrong. **The promise is still missed at both levels, though far less often.**
The suite's callers send about eight calls a second to each controller, and even a refusal costs about a millisecond there. The profile is flat: 32% in handlers, 15% in handshakes, 10% in the tick.
A restart cannot meet its 15 s at either level, since the imports alone take 0.9 s of processor time.

| Tried | Outcome |
|---|---|
| Asking Linux for turns of 0.3 ms, which any process may | We expected wake-ups to be the cost. But the main thread never sleeps, and with no faults at `nice` 0, writes took 2.8 s against 1.8 s. Removed |
| Giving up a starved handshake after 4 s | More callers came back for another, and answers were still late. Removed |
| Serving TLS and HTTP from other processes, which would each get a share | Not built. It is the next step, if that level matters |

## Warm starts beside three bursts

We took the slow warm starts of `three-bursts` for the cost of handshakes and of starting interpreters. `perf`, with 165 agents on 11 cores, said otherwise:

| Moment | Where the cores went |
|---|---|
| The first 3 s | As in the rest of the burst, plus 4 CPU-seconds for starting keepers. Handshakes hardly show |
| The rest of the burst | 8 cores in transfer threads, for 0.94 GB/s. The interpreter has 44% of that and the kernel 33%, since each small chunk wakes several threads. The cipher has 7% |
| The second in which the servers launch | 80 ms for each: 24 hashing, 23 in the kernel, mostly mapping and unmapping the files, 9 starting Python, and the rest in agents and controllers |

So the launch is mostly work that the workload asks for, and a warm start that falls into it gets a fair share of a full core at each of its steps.
The controllers' priority takes their steps out of that, and a keeper no longer imports `enum` (17.7 to 13.1 ms, on a busy machine).
With 110 agents on 11 cores, the slowest warm start took 0.75 s before and 0.44 s after (seed 21), and 0.47 s on another seed. Three more seeds, after other
work on the transfer, gave 0.10, 0.12 and 0.22 s. Only a start or two fall into the launch, so the figure depends much on chance:
with 165 agents, the profiled run above had the priority and took 0.89 s, and 0.2.0 took 0.63 s.

| Tried or considered, for 128 MiB | Outcome |
|---|---|
| `MADV_POPULATE_READ`, or `read` with `POSIX_FADV_NOREUSE` | 53-56 ms and 45-47 ms, against 43-44 |
| The server keeps its files mapped | 34-36 ms, but that only moves the cost past the moment that is timed |
| The server hashes at a low priority, or runs inside its keeper | Either would serve only the built-in server on a shared host. Not built |

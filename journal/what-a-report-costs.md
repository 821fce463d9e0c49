# What a report and the background cost the controllers

On 2,000 real agents, the leader needed 0.44 of a core for everyday traffic, and a `verify` took every controller's whole core and [made healthy machines silent](bugs/verify_makes_healthy_machines_silent.md). The benchmarks' light agents had shown neither.

## What agents send

Four real agents were recorded. An idle one sends only its two heartbeats a second.

| Work | Reports | Those that the leader acts on |
|---|---|---|
| A warm start and its stop | 9 | 3: the pin, the ready server and its exit |
| A fetch | One a heartbeat, two at its ends, and an inventory | Its beginning and end |
| A `verify` | One or two for each copy, which came to 100 a second | None |

Light agents now send the same, and `control_plane.busy_site` plays the fleet's background on them. A `verify` of that site needs about 150,000 reports in 15 s by the old rule, and 15,000 at one for each heartbeat of the 500 machines that read at once.

## Results

These are cores, on a quiet machine of 32 cores that ran the three cases side by side. The later commit is `e79e603b`. The first run of 0.9.0 passed its limit of 80 s for a reason that is not known, so it has two figures.

| Case | Controller | 0.9.0 | After |
|---|---|---|---|
| `calm` | Leader | 0.14, 0.15 | 0.13, 0.12, 0.12 |
| | Median follower | 0.12, 0.12 | 0.11, 0.11, 0.11 |
| `burst` of 300 | Leader | 0.34, 0.33 | 0.29, 0.26, 0.27 |
| `verify`, its first 20 s | Leader | 0.80, 0.82 | 0.21, 0.22, 0.21 |
| | Median follower | 0.78, 0.76 | 0.23, 0.24, 0.23 |

So a `verify` adds 0.09 of a core to the background, where it added 0.66.

## Where the leader's time goes

These are hundredths of a core, sampled by processor time on a loaded host, which makes everything dearer. Each is one run. The later site had a mirror, whose first reading of all versions is left out here.

| Part | Background, before | Background, after | No machine at all |
|---|---|---|---|
| Deciding: commands and steps | 3.7, in 37 steps a second | 3.1, in 26 | 0.5 |
| Taking in reports and the other controllers' heartbeats | 2.8 | 1.7 | 1.0 |
| Of that, the planner's index | 0.1 | Under 0.2 | 0 |
| Commits, the watch and other calls to etcd, in the event loop | 3.7 | 3.5 | 2.0 |
| Other threads, nearly all of them gRPC's | 4.6 | Hidden by the mirror | 2.9 |
| The loop itself, and timers | 4.9 | Hidden by the mirror | 4.0 |
| One scrape of the metrics every 10 s | 1.1 | 1.9 | 0 |
| The whole process | 23.3 | | 11.7 |

**Our guess was wrong.** We expected reports and passes over the fleet to dominate the background. Taking in reports and acting on them is about a sixteenth of it, and no sweep showed in the profile at all.
Half is what five controllers spend with no machine, in about a hundred short wakings a second: calls to etcd, heartbeats to each other and timers. That sets how soon a failure is noticed.

The target of 0.15 is met on the quiet machine, but 0.9.0 met it there too. On the fleet's virtual machines even the followers took 0.26 to 0.38, so one host does not reproduce its figure.
A gain of a sixth does not bring 0.44 to 0.15. That would take a cheaper client for etcd, or slower failovers.

## The changes

| Change | What it gains by itself |
|---|---|
| An agent has at most eight reports that no echo has confirmed, and then keeps only its newest state | A heartbeat waits behind at most eight reports of each agent. With controllers that take 10 ms a report, the simulation gives up a server without this, and nobody even moves with it |
| Mere reads are reported once a heartbeat | By the count above, a tenth of the reports |
| A report that only confirms its orders waits up to 0.1 s at the agent's controller | Three of a start's nine reports go on at once. The rest go in batches, unless the next step replaces them first |
| A batch of reports puts off the next by 0.2 ms for each | Not measured alone. It bounds what one controller sends the others |
| The index looks only at the copies that a report changes, and mere progress wakes no step | A follower no longer reviews a machine's 78 copies for each read, and the leader does so only with its advice. With the row before last, 37 steps a second became 26 |
| The URLs in a controller's heartbeat are checked once | 0.5 hundredths became 0.1 |
| etcd is asked for its status every 0.3 s while commits flow, instead of every 0.1 s | An idle leader took 10.9 hundredths beside another's 12.0. An election takes at least 0.5 s of silence |

## Not chosen

- **Keeping reports from the followers' planners,** and catching up at a failover. The index took 0.02 of a core over a whole `verify` of 68 s on the loaded host, and the leader needs every report anyway. It would only have lengthened failovers.
- **Giving a machine no new advice when only its reads change.** It spared the leader more work in a `verify`, but the simulated `ramp-amid-traffic` then took over 1.5 floors on six of ten seeds, against three. Limiting it to reads that no start waits for did not help on the seed that was tried. Why is not known.
- **A fixed rate of reports for each agent.** It would slow a machine with hundreds of small pins while the controllers are idle. The window costs nothing until they are late.
- **Holding confirmations in the agent.** Reloads, attachments and a dead machine's return do wait for a report's revision. The controller has the orders at hand and can tell, also for agents of 0.9.0.
- **A mirror in the benchmark.** Its first reading of the 400 versions cost the leader a tenth of a core for three minutes, which a settled site does not spend.

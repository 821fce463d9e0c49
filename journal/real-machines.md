# Links that are capped from outside

The lab caps links inside each agent, with a limiter that serves chunks in turn. That hides what a real link does: it
queues and drops packets, shares itself out by connection, and delays acknowledgements behind data going the other way.
The striped trees need nearly every link all the time, so they should feel all of that. They do.

Every cluster below was made with `init`, `controller`, `origin` and `agent`, and was told no rate unless a row says so.
`bench/real_machines/host.sh` is one host's part; `namespaces.sh` plays it on one machine under the `tc` caps of `links.sh`.

## On 314 virtual machines

310 agents, three controllers and the origin, each with one core, 4 GiB and ext4 on its own virtual disk, at commit
`0e4ec88`. Links were capped at 100 Mbit/s each way and the origin at 400. The model is 500 MB, so the floor is 40 s, and
it has two stripes. Traffic went through tunnels on those same cores, with BBR and an MTU of 60,000; processors differ by
up to a factor of two. 330 agents were wanted and 20 did not start, so the runs with deaths have 285 replicas.

Plain TCP, with every machine sending and receiving four streams, gave a median of 12.2 MB/s and a least of 8.6 (two
machines' probes broke off). Among eight machines, round trips grew from 1-4 ms to 110-150 ms under that load. We feared
that a first packet to a new peer would take seconds; the slowest of those connections took 0.12 s.

| Case | Replicas | p99 over the floor | Copies from the origin |
|---|---|---|---|
| Clean | 300 | 1.52, 1.46, 1.45 | 1.00, 1.11, 1.09 |
| Clean (meant to have deaths, but misnamed, so none came) | 285 | 1.38, 1.39 | 1.06, 1.00 |
| 16 or 17 machines and the leader killed at 20 s | 285 | 1.39, 1.42, 1.43 | 1.00, 1.00, 1.03 |
| libtorrent, unencrypted, no server started | 300 | 1.60, 1.60, 1.61 | 1.01 |
| Clean, with Cubic | 300 | 1.53 | 1.13 |
| Clean, each agent capping itself at 11.8 MB/s | 300 | 1.22 | 1.00 |

Every replica became ready, and `bench` found no violation. A death is SIGKILL, so peers get a reset and not silence.

**The target of 1.25 was missed unless agents are told their link.** Left alone, the median machine receives 10.5 to 11 MB/s,
and every ten seconds or so the whole fleet dips to 7 or 8. With a cap just under the link's there are no such dips, and
all 300 finish within about a second. That points to full queues, where one connection's lull holds up its subtree and no
spare capacity is left to catch up; but it is one run, and the dips were not traced to their source. Cubic was no better,
so it is not BBR's probing. Size is not the cause either: 7 replicas of 200 MB took 1.45. The causes were
[found later](#looking-for-the-pace-and-finding-three-other-faults).

**The lead over libtorrent is all in its first ten seconds,** in which its seed sent nothing, in each run, because it was
super-seeding. From then on it took about 54 s, which is less than our 58 to 61.

| During a burst | Weightline | libtorrent |
|---|---|---|
| The host's view of the median machine, tunnels and page cache included (one reading) | 33% of a core, 20% of memory | 47%, 19% |
| The process on the median machine | 3.9-4.2 CPU-s, 62-67 MB (at most 123) | 7.0-8.3 CPU-s |
| The busiest controller's machine, seen from the host | 91% of its core | |
| A controller's main process | at most 19 CPU-s and 133 MB | |

## In network namespaces

One shared 32-core machine with a load average of 100 to 550, so repeats of one setting differ by 10% and at times by far
more. Settings were therefore compared side by side, at the same moment. Caps are `tbf` both ways, with a 50 ms queue.

### Finding the first cause: 16 replicas of 200 MB at 100 Mbit/s, 4 stripes, floor 16 s

Plain TCP got about 11.6 MB/s. Two runs each; the p99 wait.

| Setting | Seconds |
|---|---|
| Agents cap themselves at 11.5 MB/s, as in the lab | 18.9, 19.2 |
| Caps from outside, BBR | 22.1, 22.2 |
| The same with Cubic | 21.2, 21.6 |
| *A later batch, with no machine ever judged slow:* | |
| Nothing else changed | 20.8, 20.9 |
| Receive buffers of 64 KiB on peer connections | 23.4, 23.9 |
| Origin readers held to 3 MB/s | 19.8, 20.1 |
| Both | 19.3, 19.6 |
| Origin readers held, and peer connections paced at 3.1 MB/s | 20.8, 20.9 |

A machine that reads the origin does so over about five connections, against one for each other stripe. It took half its
own link, and its children's requests and acknowledgements waited behind that, so the top of a tree ran at 1.8 MB/s where
2.9 was due. Weakening the peer connections alone made it worse, which confirmed it.

A fixed rate is no answer, since nobody knows the link. `transfer/share.py` holds the reader to 1.1 times the machine's
fastest other stripe, and only while a peer has chunks ready that are not getting through. Its first form could follow a
passing lull all the way down and get the reader blamed as slow, so it now keeps an even share of the best total seen.
That pause remains, and is all that restrains a far origin's reader; a near one is also [throttled](first-hop.md).
25 replicas of 125 MB at 50 Mbit/s, four runs each, p99 over the floor:

| Stripes | Without | With |
|---|---|---|
| 2 | 1.30-1.43 | 1.17-1.27 |
| 4 | 1.23-1.34 | 1.23-1.27 |

### 300 replicas of 50 MB on 330 machines at 20 Mbit/s, floor 20 s

MTU 9000, data in memory. Plain TCP got 2.45 MB/s of 2.5 (median). Every run is listed.

| Case | p99 over the floor | Copies from the origin |
|---|---|---|
| Clean | 1.27, 1.20, 1.20, 1.59 | 1.11, 1.00, 1.00, 1.24 |
| 5% of machines and the leader killed halfway | 1.78, 1.23, 1.48 | 2.01, 1.00, 1.00 |
| libtorrent | 1.90, 1.90, 1.92 | 2.3, 2.3, 2.4 |

With 16 replicas libtorrent is ahead: 1.17 against 1.33, in one run of 60 MB at 50 Mbit/s.

## Looking for the pace, and finding three other faults

The plan was for agents to learn their link and pace just under it. Before building that, we tried each way of pacing with
the rate simply given, and traced every stripe and connection twice a second. Unless marked, figures are the p99 over the
floor of 24 replicas of 200 MB on 27 namespaces at 100 Mbit/s, with the virtual machines' MTU of 60,000, three clusters at a
time on 11 cores. The knobs were a scratch patch, and in this first batch a few connections kept the previous run's setting.

| Pacing, on the code of 0.1.0 | One run each |
|---|---|
| None | 1.20, 1.38 |
| Every agent caps itself at 11.8 MB/s | 1.13 |
| Every peer connection is paced at 6.0 MB/s | 1.18 |
| Only the two readers of the origin, at 5.9 MB/s | 1.11 |
| Both of those | 1.11, 1.13 |
| None, with Cubic | 1.12 |

Pacing two machines did as well as pacing all. And the traces showed the median machine receiving 12.3 MB/s of 12.5 with no
pacing at all, whenever the top of its trees had something to send. Full queues were not the loss; what they set off was.

### The origin's reader starved its own tree

It kept 0.4 s of ranges in flight, at the rate of the last 0.8 s, and forwarded a range once it was whole.

- At the start its first five ranges ended together, which read as twice the link or more. It then asked for 8 to 14 MB in
  up to ten ranges, and these too ended together, up to 1.7 s later. Sometimes it was judged slow and replaced meanwhile.
- Behind full queues a range took 0.2 to 0.6 s. With a window of 0.4 s the rate and the window shrank each other.

| Window, with the planner already mended as below | Runs |
|---|---|
| 0.4 s, as it was | 1.10, 1.14, 1.17 |
| The same, and its peer feeds yield to it | 1.11, 1.16, 1.16 |
| The same, and a reader that is done reads the end of a late stripe | 1.11, 1.15, with 1.05 copies from the origin |
| 0.4 s, growing only as bytes arrive | 1.14, 1.15, 1.21, 1.23, 1.24 |
| That, and its uploads paced at 6.0 MB/s | 1.12, 1.14, 1.16 |
| 0.8 s of the recent rate | 1.07, 1.08, 1.10 |
| That, and its uploads paced | 1.16, 1.17, 1.17 |
| 1.2 s of the recent rate, in four ranges or three | 1.08, 1.09, 1.10, 1.12, 1.16, 1.40 |
| **0.8 s of the rate since the start** | 1.08, 1.08, 1.09, 1.09, 1.12, 1.14 |

The 1.40 was a window that fed on its own bursts, until single ranges took 8 s. A rate since the start cannot pass the link's,
so that ships. Once the reader was mended, pacing only cost time, and the learning pacer was never built. This probably also
explains the 1.45 of 7 replicas on the virtual machines.

### A lull drew a verdict, and the verdict a reweave

The virtual machines' counters, read again, show more than dips. In one run the median machine fell to 1.2 MB/s, 27 s in, and
a tenth received nothing; in the two others that we read, a few machines received nothing for seconds on end. That looks like
verdicts and a reweave, though no plans were logged. The ten-second dips are in the capped run too, and under Cubic, so they are probably the tunnels' own.

The fluid model got lulls: a feed slows to 30-90% for 0.5 s on average every 25 s, and a machine to 20-70% for 0.7 s every
170 s. 310 machines, a floor of 40 s, six seeds:

| Model | 0.1.0 | Now |
|---|---|---|
| Healthy machines judged slow | 34-54 | 1-5 |
| Feeds moved | 1,369-3,170 | 3-28 |
| Time over the floor | 1.12-1.16 | 1.09-1.12 |
| The same with five machines at 60-80% | 1.19-1.26 | 1.09-1.13 |

The model charges nothing for a new connection, so it understates the gain. The changes are in [fan-out.md](fan-out.md).

### Four senders overflow one queue

With an MTU of 60,000, BBR kept 12 to 16 packets in flight on each connection, and a 50 Mbit/s queue holds seven. Two stripes
live with that. With four or eight, as every version from 512 MiB has, losses and time-outs took over. The receiver now clamps
each connection's window to twice the least round trip plus 80 ms, at an even share of the best total that it has seen.

All with `LULL_S=0.3`, at 50 Mbit/s, on shared cores:

| Machines, MTU, stripes | No clamp | 25 or 40 ms | 65 to 100 ms |
|---|---|---|---|
| 33, 60,000, 2 | 1.22, 1.24, 1.26 | 1.30, 1.31, 1.35 | 1.20, 1.22, 1.26 |
| 33, 60,000, 4 | 1.39, 1.44 | 1.19, 1.21, 1.22 | 1.22 |
| 33, 9,000, 2 | 1.20, 1.21, 1.22 | 1.26 | 1.18, 1.20, 1.23 |
| 33, 9,000, 4 | 1.20, 1.21 | 1.17 | 1.19 |
| 99, 60,000, 2 | 1.24-1.33, five runs | | 1.28 |
| 99, 60,000, 4 | 1.53, 1.67, 1.68 | | 1.33 |
| 99, 60,000, 8 | 1.62, 1.64 | | 1.38 |

At 100 Mbit/s on 22 machines it made no difference that one run could show (1.18, 1.19 and 1.25 with, 1.16 and 1.17 without). So it
helps only where queues hold few packets, and 80 ms was chosen on queues of 50 ms; other depths were not tried. Too small a
window starves a connection whose acknowledgements wait behind data going the other way. The first form also set the clamp on
fast links, where `bench/relay.py` lost up to 7%. Those are now left alone: 3.68-3.71 GB/s against 3.47-3.82 without the change.

### Where that left it

Both attempts to start virtual machines for that code were refused. In namespaces,
at commit `f7046c1`, with 11 cores to themselves, 300 replicas of 50 MB on 330 machines at 20 Mbit/s and an MTU of 9,000:

| Case | p99 over the floor | Copies from the origin |
|---|---|---|
| Clean | 1.16, 1.19, 1.18 | 1.00 |
| 5% of machines and the leader killed halfway | 1.26, 1.24, 1.24 | 1.19, 1.05, 1.00 |
| libtorrent, without its idle ten seconds | 1.28, 1.30, 1.27 | 3.9-4.0 |
| Clean, with `LULL_S=0.3` | 1.21, 1.22, 1.27 | 1.00 |
| libtorrent, with those lulls | 1.30, 1.43, 1.31 | 4.1-4.2 |

`LULL_S=0.3` takes about 2% of each link. On 99 machines with two stripes it left the burst at 1.24, 1.29 and 1.27, and 1.28 and 1.26
with deaths; 0.1.0 beside it took 1.31, 1.26, 1.26, 1.49 and 1.30. Pacing did not shorten that (1.23, one run, with agents capped at 96%).
We concluded that lulls add up along a tree, expected the virtual machines near 1.25, and released 0.2.0. Nine of them then took
**1.62, 1.33 and 1.52**, with no depth to speak of. [The first hop](first-hop.md) has the cause and the cure.

## On 312 virtual machines, with the first hop mended

One-core agents at `5b4e10a`, 500 MB at 100 Mbit/s, from request to ready server. Plain TCP gave 12.25 MB/s.

| Case | p99 over the floor | Copies from the origin | Sent over received |
|---|---|---|---|
| Clean | 1.21, 1.23, 1.21 (medians 1.18-1.20) | 1.00 | 1.02 |
| 17 machines and the leader killed, 285 replicas | 1.24 | 1.00 | |
| libtorrent, one run | 1.46 (median 1.18; some had not finished after 60 s) | 4.3 | 1.42 |

The target of 1.25 is met, by less than the namespaces promised (1.12-1.14 on 220). The median machine received 10 to 11.7 MB/s, and about 2% was
lost on the way, where nine machines with fixed windows lost 0.2%. The wider windows may be overflowing some queues; that was not tried either way.
No reader found the origin far.

## On 1,000 virtual machines, from a bucket

Commit `27c8b85`, after the work in [the fan-out at scale](fan-out-at-scale.md). There were 996 one-core agents in 24 racks, and three
controllers and SeaweedFS as the S3 origin on four cores each. Links were capped at 100 Mbit/s and the origin's at 400, with the same tunnels,
MTU and uneven processors as above. Each version was new, and 600 MB in four files, so the floor is 48 s. All agents had enrolled 10 s after the first one started.
Plain TCP gave the median machine 12.25 MB/s and the slowest 8.5; one probe timed out.

Times run from request to ready server, over the floor. Copies are counted at the origin's interface, so they include what TCP sent twice and the
measuring client's own requests. The runs of 0.3.0 were on other machines and from our own origin.

| Case | Median | p99 | Slowest | Copies from the origin | Target for p99 | 0.3.0's p99 |
|---|---|---|---|---|---|---|
| 950 at once | 1.22, 1.22, 1.22 | 1.28, 1.26, 1.28 | 1.31, 1.27, 1.28 | 1.09, 1.18, 1.11 | 1.15, missed | 1.28, 1.30 |
| 950 at once, BF16 | 0.86, 0.85, 0.87 | 0.88, 0.90, 0.91 | 0.89, 0.90, 0.92 | 1.19, 1.15, 1.17 | 0.8, missed | |
| 900 at once; 50 machines and the leader killed at 24 s | 1.22, 1.24, 1.21 | 1.29, 1.32, 1.27 | 1.31, 1.33, 1.28 | 1.08, 1.15, 1.08 | 1.25, missed | 1.44 |
| 300 in four steps over 29 s | 1.02, 1.00, 0.99 | 1.28, 1.20, 1.23 | 1.30, 1.20, 1.26 | 1.04, 1.05, 1.05 | 1.15, missed | 1.28 |
| libtorrent on 950, unencrypted, no server started | 1.18 | 1.31 | 1.38 | 3.8 | | |

The steps fetched 1.56, 1.58 and 1.58 times the bytes needed, where 0.3.0 fetched 2.53 and the target is 2. Every replica became ready.
The origin's limit of 1.1 copies held in 6 of these 12 runs. SHA-256 matched on all 10,733 copies on the agents' disks. No agent or controller logged an error.
Logs were being copied off the machines during the second burst of 950.

**Deaths now cost little, but the clean burst is hardly faster than 0.3.0's.** Its p99 is a little better than libtorrent's, and its median is 0.04 worse, which also misses the target.

- The time goes in the transfer. In the first burst every fetch began within 0.6 s of the request, and a server was ready 0.2 s after its last byte at the median.
  The first copy was whole after 55.5 s, the median after 58.2 s and the last after 62.4 s.
- So 7.5 s are lost before even the first machine ends, and depth adds less than that. Every machine needs all four stripes, so one slow reader of the origin, or one slow link
  near the top of any tree, holds up nearly everyone. That is our guess at the cause; these runs had no trace of chunks to confirm it. [Later ones did](fan-out-time-budget.md).
- The tail is a rack. The 14 slowest starts of the first burst were all in one, as were the 8 slowest of the first burst with deaths.
- In steps, only the first two are late. The last two, which fetch from machines that are well ahead, took at most 1.02.
- In each run in steps or with deaths, receivers left a source 27 to 100 times because it had no such file, often about 3 s in and so before any death. The other bursts had none.
  They were [spares whose fetch had been called off](fan-out-time-budget.md#sources-that-had-no-such-file).

One more burst of 950 tried ten files of 60 MB, whose chunks are 256 KiB instead of 1 MiB, so that trees would fill sooner. It took 1.29 at the median and 1.39 at p99, with 1.33 copies from
the origin, and its first machine ended no sooner. By mistake it began while 45 killed machines were still down, and they came back during it, so it does not settle the chunk size.

## On 1,000 virtual machines again, after the time budget

Commit `2f62488`, with etcd 3.5, after the work in [the time budget](fan-out-time-budget.md). The fleet had the same shape, caps and origin as above, but other machines, and plain TCP was not
measured on them. So the old and new commits did not alternate. libtorrent's median, 1.175 against 1.181 before, suggests that the two fleets were alike.
These are all the runs, in order. The first is the agents' first transfer. In the bursts with deaths, 50 machines and the leader were killed at 24 s and started again 45 s later.

| Case | Fastest | Median | p90 | p99 | Slowest | Copies from the origin | Bytes over those needed |
|---|---|---|---|---|---|---|---|
| 950 at once | 1.124 | 1.163 | 1.180 | 1.203 | 1.209 | 1.07 | 1.05 |
| 950, BF16 | 0.745 | 0.776 | 0.786 | 0.793 | 0.814 | 1.18 | 1.05 |
| 300 in four steps | 0.677 | 0.906 | 1.112 | 1.130 | 1.177 | 1.04 | 1.74 |
| 900, with deaths | 1.104 | 1.152 | 1.176 | 1.195 | 1.212 | 1.07 | 1.07 |
| 950 at once | 1.090 | 1.146 | 1.184 | 1.198 | 1.204 | 1.06 | 1.05 |
| 950, BF16 | 0.736 | 0.769 | 0.779 | 0.788 | 0.800 | 1.14 | 1.05 |
| 300 in four steps | 0.685 | 0.910 | 1.104 | 1.117 | 1.125 | 1.04 | 1.64 |
| 900, with deaths | 1.105 | 1.163 | 1.183 | 1.195 | 1.200 | 1.06 | 1.07 |
| 950 at once | 1.102 | 1.155 | 1.174 | 1.188 | 1.198 | 1.06 | 1.05 |
| 950, BF16 | 0.752 | 0.775 | 0.808 | 0.822 | 0.827 | 1.12 | 1.05 |
| 300 in four steps | 0.697 | 0.920 | 1.109 | 1.118 | 1.122 | 1.03 | 1.71 |
| 900, with deaths | 1.109 | 1.143 | 1.163 | 1.189 | 1.196 | 1.06 | 1.07 |
| libtorrent on 950 | 1.068 | 1.175 | 1.268 | 1.357 | 1.494 | 4.3 | |

Every replica became ready. SHA-256 matched on all 9,935 copies on the disks of all 996 agents, which is every fetch that their logs report as finished.

**Every case is 0.06 to 0.15 faster at p99 than the same run of `27c8b85`, but the clean burst still misses 1.15, by 0.04 to 0.05.** Steps and deaths now meet their targets, BF16 does in two runs of three,
and our median is 0.01 to 0.03 better than that of libtorrent's one run.

- The fastest machine of a clean burst takes 1.09 to 1.12, and the p99 is only 0.08 to 0.11 later. So more than half of the loss is still shared by all machines. Chunks were not traced.
- Deaths cost nothing that three runs can show.
- Only BF16 takes more than 1.1 copies from the origin. TCP there resent 1,263 to 1,986 segments in those bursts, against 364 to 549 in the others, and the copies rise with that count.
  The likely cause is that readers of packed stripes ask more of the origin's capped link. We did not confirm it.
- Steps fetched 1.64 to 1.74 times the bytes needed, up from 1.56 to 1.58. In each run 585 machines began a fetch for the 300 replicas, and 322 to 428 finished it.
- In the first burst, 996 machines began 1,040 fetches, so some began twice, in its first 2 s. No later clean burst did that.
- Receivers left a source 60 times because it had no such file, all about 60 s into the bursts in steps, when forecast fetches were probably being called off.
- No agent logged an error or a traceback, nor did two of the controllers. The third's log was too large to copy, and was lost with the machines.
  The only frequent warning was "still trying to join", about ten times an agent in the seconds before the controllers listened. The agents had connected about 4 s after that.
- During libtorrent's run, four idle agents were reported silent. That shows in the controllers' logs, and it happened to no living agent during our own bursts.

## Wrong guesses

- That the request window of 50 ms was too short for a queueing link. It is never under five chunks, which is far more.
- That the first figures, 1.6 to 2.3 times the floor, were the network's. The kernel shares CPU out by session, and all the
  nodes were in one. Agents that capped themselves were as slow, which gave it away. Each node now gets its own session.
- That full queues themselves cost the time, and that agents must learn to pace. The capped run was probably faster because it spared
  the origin's reader and drew no verdicts.
- That start-up, the final sync or the servers made the capped run 1.22. Its logs give 0.2 s until the last fetch began, and
  0.4 s from a machine's last chunk to a ready server. The rest was 1.5 s to fill the trees, and 10.9 MB/s where 11.8 was allowed.
- That more stripes, being shallower, would ride out lulls better. They were worse until the clamp, and no better after it.
- That 996 machines would take about 0.02 longer than 50, for their three more hops. The median was 0.07 to 0.09 later.
- That 996 machines would add 0.015 to 0.03 to what 264 took, for a p99 of 1.16 to 1.19. They added 0.04 to 0.05.

# Links that are capped from outside

The lab caps links inside each agent, with a limiter that serves chunks in turn. That hides what a real link does: it
queues and drops packets, shares itself out by connection, and delays acknowledgements behind data going the other way.
The striped trees need nearly every link all the time, so they should feel all of that. They do.

Every cluster below was made with `init`, `controller`, `origin` and `agent`, and was told no rate unless a row says so.
`bench/real_machines/host.sh` is one host's part; `namespaces.sh` plays it on one machine under `tc` caps.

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

**The target of 1.25 is missed unless agents are told their link.** Left alone, the median machine receives 10.5 to 11 MB/s,
and every ten seconds or so the whole fleet dips to 7 or 8. With a cap just under the link's there are no such dips, and
all 300 finish within about a second. That points to full queues, where one connection's lull holds up its subtree and no
spare capacity is left to catch up; but it is one run, and the dips were not traced to their source. Cubic was no better,
so it is not BBR's probing. Size is not the cause either: 7 replicas of 200 MB took 1.45. The design to try next is for
agents to learn that cap from the rates they see, and probe above it now and then.

**The lead over libtorrent is all in its first ten seconds,** in which its seed sent nothing, in each run, for a reason that
we did not find. From then on it took about 54 s, which is less than our 58 to 61.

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

### What is still wrong

- **Healthy machines get judged slow.** One TCP connection in a lull, with the machine's other stripes waiting on their
  sources, looks like a slow receiver. It happened about once a run among 28 machines. Four times the patience removed the
  verdicts but did not clearly help (1.20-1.26 against 1.23-1.27) and would delay true ones, so it was not shipped.
- **Weaving a whole tier afresh is dear when stripes are uneven.** Members are ordered by their total progress, so a child
  can land under a parent that is behind it in that one stripe, and then waits with all its subtree; one such wait lasted
  8 s. The three worst small runs that were traced (1.55, 1.60, 1.83) each followed such a weave. The slow runs at 330
  machines were not traced. Testing for disorder stripe by stripe did not help, since a failed graft also ends in a weave.
  The next thing to try is to weave by each stripe's own progress.

## Wrong guesses

- That the request window of 50 ms was too short for a queueing link. It is never under five chunks, which is far more.
- That the first figures, 1.6 to 2.3 times the floor, were the network's. The kernel shares CPU out by session, and all the
  nodes were in one. Agents that capped themselves were as slow, which gave it away. Each node now gets its own session.

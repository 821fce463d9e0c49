# Where a burst's time goes on real machines

## The problem

On 996 virtual machines 0.4.0 took 1.26 to 1.28 times the floor at p99, and its median of 1.22 was worse than libtorrent's 1.18.
The first copy was whole after 55.5 s of a floor of 48, and [those runs](real-machines.md) had no trace to say why.

So we traced every chunk, and each connection's round trip, window and retransmissions. The fleets had 100 and 264 one-core agents, reading from SeaweedFS,
with links capped from outside at 100 Mbit/s. Traffic passes through tunnels on the same cores, with packets of up to 60,000 bytes, and processors differ
by up to a factor of two. Cells are the median and the p99 over the floor, from request to ready server. Each is one run unless it lists more, and repeats differ by about 0.02.

## The budget

The median start of 95, for 600 MB in four stripes. The stages follow the median stripe, and a machine ends with its latest one.

| Stage, in seconds | 0.4.0 | Small packets, slower growth, one leaf |
|---|---|---|
| Request, plan and connections | 0.1 | 0.1 |
| Chunk lists and the first chunk from the origin | 0.4 | 0.4 |
| Filling the trees, at 0.3 s a hop | 1.4 | 1.3 |
| The bytes, at the link's rate | 48.0 | 48.0 |
| Lost on the hop from the origin's reader | 3.8 | 0.7 |
| Lost further down, and waiting for the latest stripe | 2.4 | 1.5 |
| Flush, launch and the server's own read | 0.4 | 0.6 |
| In all | 56.5 | 52.6 |

The steady rate was the loss, and not the depth. The median machine sent 11.2 MB/s of 12.5, and the busiest resent up to a tenth of their packets.
A window of 80 ms of a stripe's share holds four of those packets, and the queues drop packets soon after 80 ms. So one packet more or less
was a quarter of a feed's rate, and a late feed that was given a larger window caused losses and became later still.

## What each change gained

95 replicas of 300 MB in four stripes, so the fixed costs weigh twice as much as above. The reader's pace differed a little among the runs of the last two rows.

| Setting | Median, p99 |
|---|---|
| 0.4.0 | 1.19, 1.26 |
| Packets of 16 kB | 1.20, 1.24, with one slow reader of the origin |
| That, and windows of 50 ms that never grow | 1.17, 1.21 |
| **That, with windows of 80 ms that never grow** | 1.11, 1.14 |
| The same, with two leaves among each relay's four children | 1.11, 1.16 |
| Two leaves, and packets of 30 kB; of 60 kB | 1.15, 1.19; 1.15, 1.24 |
| **Windows that grow by up to 1.3, but only while the source has chunks**, with no leaf; one; two | 1.11, 1.14; 1.11, 1.13; 1.10, 1.12 |
| Packets of 8 kB and windows of 30 ms | 1.35, 1.39, with the reader held to 1.1 shares |

Small packets cost the tunnels processor time: half of the core in place of a third. At 200 Mbit/s and 600 MB, packets of 16, 22, 30 and 60 kB gave a p99 of
1.59, 1.30, 1.22 and 1.18. We first made the size 1.3 ms of the link, which is 32 kB at 200 Mbit/s. That was slower than 0.3.0 there: 1.20, 1.17 and 1.22 at once, and 1.36, 1.20 and 1.18 with deaths.
So packets are small only on links under 18 MB/s, where a window holds fewer than six large ones. The size has to be set before connecting, so an agent that has measured
nothing takes 32 kB. Loopback connections are left alone, since 16 kB cost them a third of their rate. **On Ethernet this change does nothing**, because its packets are smaller already.
It removes a fault of these tunnels, and the figures before it overstated what a real network loses.

250 replicas of 600 MB:

| Setting | Median, p99 |
|---|---|
| An agent's first burst, with packets of 32 kB | 1.15, 1.18 |
| No leaf kept; one; two | 1.13, 1.18; 1.12, 1.15; 1.10, 1.13 |
| **One leaf, and a forwarded stripe that runs ahead yields** | 1.11, 1.15 |
| The same with two leaves | 1.12, 1.20 |
| The same with one leaf and windows of 70 ms | 1.13, 1.17 |

Each reader of the origin had one child that ran 4 to 5 s ahead of its siblings. It was the machine with the slot that is kept for later tiers, whose own queue is shorter.
Making it yield halved that lead. Its gain in the result is within the noise.

A relay with a leaf among its children has something to give up when a subtree falls behind. With two leaves of four, relays followed the reader within 0.2 s a hop whatever else
happened. But 996 machines would then have 12 hops in place of 8, and the runs do not separate the two, so one leaf ships.

BF16 took 0.79, 0.82 on 95 machines before, and 0.75, 0.78 after. The reader's share is now scaled by how well its peers' chunks pack, and never falls below one share.

## Designs that lost

| Design | Result |
|---|---|
| Twice the window for forwarded stripes | 1.25, 1.38 against 1.18, 1.20. The worst relays resent a fifth of their packets |
| Holding the reader to 1.1 shares, so that relays cannot run ahead | 1.22, 1.24. Its own link is the worst place to measure a share |
| Pacing the reader by its leaves, and not by its fastest child | 1.10, 1.11 at best, but 1.16, 1.18 when one reader eased off too far. Time lost there is lost for everyone |
| Forwarding parts of a chunk, with proofs as in Bao | Not built. Filling takes 1.3 s here and about 2.5 s on 1,000 machines, and is a far smaller share of a real model's fetch |
| Pacing at the sender | Not built. The uplinks of most machines now carry 11.9 to 12.2 MB/s, where plain TCP got 12.25 |

## Sources that had no such file

Receivers on the 996 machines left a source 27 to 100 times a burst because it had no such file. The answer was true. A machine that has had no chunk for 2 s reports
that it is waiting, and the planner counted spares only for machines that were not. While deep trees filled, it therefore called dozens of spares off, and began them again 2 s later.
Their children asked for a file that had just gone. Spares are now counted for every waiting start. The line can still appear when a forecast of further steps is called off.

## The planner

- Slow machines, slow uplinks and slow readers of the origin are found by one rule, where there were four. The slow reader is new: one such reader held a burst to 1.59.
- Repairs no longer hand children down a whole path. For 10 deaths among 200 machines with two stripes, 300 seeds change 18 to 30 connections and 23 on average. Before, 40 seeds changed 20 to 34, and 26
  on average. The 20 of 0.3.0's test is one for each orphan, which is possible only if tall subtrees may hang from the deepest leaves. With four stripes the range is 29 to 50, for 40 orphans.
- Racks that feed other racks take the shallowest slots, which cuts 10,000 machines from 11 hops to 10, leaves and all.
- 400 machines that joined one by one made 196 hops for 8 GB and 51 for 600 MB, because tiers were merged only within 12 chunks. They are now merged within 2% of any version.
  The chain cannot go: a later machine has nothing for an earlier one, and the slots that are free are those of the last to come. It still grows slowly with the count: 51 hops for 100 machines over one fetch, and 101 for 400.
- After a change of leader, a tall orphan could find only slots at the bottom, which added up to four hops. It now takes the slot of a lower subtree.
- The package shrank only from 1,330 lines to 1,312, and a plan for 1,000 machines takes about twice the processor time: 0.08 s cold, and 0.06 to 0.12 s after 50 deaths.

## What is still lost

[The closing runs](../docs/reference/performance.md) are on 50 machines. At 100 Mbit/s about 0.06 of the floor is fixed: the start, the fill, the server, and TCP's own headers.
The rest is spread over the first hop and the latest stripe. The tail on 264 machines hung mostly from one relay that lost 40% of its core to its host. It ran at 0.85 to 0.9 of the
link, too fast for a verdict. Placing relays by their pace in earlier bursts was not tried. At 200 Mbit/s the slowest machines' one core is 90% full, and we are level with 0.3.0.

The standard burst on one host took 0.7 s longer in 0.4.0 than in 0.3.0. One hop of that, about 0.13 s, is the slot that is kept near the top for later tiers: the 90th percentile is 10 hops deep, where it was 9.
On 11 machines the transfer takes a fifth more processor time than 0.3.0's, nearly all of it in the interpreter and spread over the whole path of a chunk. We did not show that this explains the rest.
The gap remains: one run each of 165 machines on 16 cores of a busy host took 1.11 against 1.07, with a fetch of 22.8 s against 22.2.

## Wrong guesses

- That filling the trees with chunks of 1 MiB was the largest loss. It was a sixth of it.
- That narrow trees of relays were the cure. They were worth 0.02 at most, once windows held enough packets.
- That a late feed needs a larger window. It needs one only if its source has chunks ready.

# The fan-out at scale

## The problem

0.3.0 ran on 996 virtual machines with links of 100 Mbit/s. A burst of 950 took 1.28 and 1.30 times the floor at p99, level with
libtorrent, and 1.44 with 5% of the machines and the leader killed. Its traces showed four things:

- Healthy machines were judged slow while the trees filled, and the repairs deepened the trees from 8 hops to 16.
- A few verdicts, or a new leader, made the planner build every tree again, which meant 3,000 new connections under load.
- A burst in four steps had trees of 39 hops.
- The steady rate was 8% below plain TCP's, for no known reason.

Figures from real machines below are for 50 agents of one core in 5 racks, three controllers and an origin, with links capped from outside and
nobody told a rate. The version is 600 MB in four files: 4 stripes, chunks of 1 MiB. The links are tunnels on the same cores, with packets of
60,000 bytes, and processors differ by up to a factor of two. Plain TCP gave the median machine 12.3 of 12.5 MB/s, and the slowest 8.9.
Cells are the median and the slowest start over the floor, from request to ready server. Experiments are single runs of 45 or 48 replicas,
and repeats of one setting differ by about 0.03, so only larger or repeated differences mean anything.

[A later entry](fan-out-time-budget.md) traces what was still lost, and replaces the repairs and the windows' growth that are described here.

## The planner

| Fault | Cause | Now |
|---|---|---|
| Verdicts while filling | A rate was trusted after 0.3 s, and one chunk takes 0.35 s | A machine is judged once its stripes have flowed for the time of four chunks |
| Everything rebuilt after a few verdicts | Each verdict made a tier, and more than three young tiers were merged with all the others | A tier is merged only into newcomers of at least half its size, and never because of a verdict |
| Everything rebuilt by a new leader | It refused the overloaded stand-ins that receivers had chosen, found no slots for those orphans, and fell back on rebuilding | It adopts whatever is reported and then relieves the overloaded. There is no such fallback |
| Depth doubled by repairs | An orphan took a freed slot, whose owner is a leaf in that stripe | A child takes its parent's place, and hands its own children down, as in a heap |
| 39 hops in steps | A tier's spare slots were at the bottom of its trees | One slot of each stripe is kept just below the top |
| New connections stayed lossy | Their windows were two round trips plus 80 ms, and under load the least round trip includes the queues | The window is the larger of the two |

In the fluid model of `tests/support/policy/fanout.py`, with 4 stripes and racks of 40:

| Machines | Depth | Connections changed by a new leader | By each death, with 5% dead | Depth after that | After 5% more and a new leader |
|---|---|---|---|---|---|
| 1,000 | 8 | 0 | 5.0 | 9 | 10 |
| 10,000 | 11 | 0 | 5.0 | 13 | 13 |

Four steps on 1,000 machines make 16 hops. Machines that join one by one, each well after the last, still form a chain, but each reads what its
source received a while ago, so those hops cost no time.

Hanging orphans on the freed slots changes the fewest connections, 4 a death. It lost because a subtree then waits for a leaf to catch up, and stays
that much later. Keeping the spare slot in the top rack added a level to every cold burst with two stripes. Dealing the stripes round all racks in turn,
to even out a small fleet's work, left each rack one slot for the last stripes and made chains of 12; filling one rack after another is even enough.

The planner was meant to shrink, and grew from about 1,150 lines to 1,300. Repairs are one mechanism where there were three, but the judge of slow
machines is all still there, and slow disks, spare readers and the choice of stripes are new.

## The missing 8%

A table of lag by depth showed it at once: each stripe was whole at the origin's reader only after 52 to 55 s of a floor of 48, and the whole tree
added 2 s to that. The reader's rate was reviewed ten times a second and raised only if a peer had waited since the last review. A chunk came three
times a second, so the reader eased off between chunks although its children waited for every one.

With the reader ahead, about half of the loss comes back further down. The children of one machine differ by up to a tenth for a whole burst. A window
holds four or five of these packets, so one packet more or less is a fifth of a feed's rate.

| At 100 Mbit/s | Median, slowest |
|---|---|
| As before, with no verdicts | 1.17, 1.19 |
| Two stripes | 1.16, 1.17 |
| No window limit: BBR; CUBIC | 1.30, 1.33; 1.18, 1.22 |
| Windows of 160 ms | 1.28, 1.33 |
| The reader speeds up while its last chunk was waited for | 1.15, 1.18 |
| The reader held at one even share; at two | 1.20, 1.21; 1.15, 1.18 |
| *With the paced reader and spare readers:* BBR | 1.16, 1.24 and 1.15, 1.21 |
| **CUBIC** | 1.12, 1.16 |
| A window that grows with the stripe's lag behind the machine's others: BBR; CUBIC | 1.17, 1.22 and 1.18, 1.27; 1.16, 1.21 and 1.12, 1.19 |
| A window that grows while the source has chunks ready (BBR) | 1.18, 1.22 |
| A link estimate averaged over 4 s (BBR); with the row above | 1.19, 1.25; 1.18, 1.23 |

A reader that never fell below 1.1 shares kept its own queue full once it was ahead: 8 replicas with two stripes took 1.27 at 200 Mbit/s, against 1.19 when
it could fall to 0.65. Pacing it by its own recent rate, with no ceiling, took 1.13 there, but was no better on 45 (1.17, 1.20; BF16 0.88, 0.89).

## Taking lagging chunks from whoever has them

Commit `d8ead5d` builds this. A stripe that nobody waits for asks its source for chunks of any stripe that is four chunks behind although its own source has
them ready. A refusal pauses that for 3 s. It needs no new message and no new connection.

| Setting | Without | With |
|---|---|---|
| The reader ahead | 1.15, 1.18 | 1.15, 1.19 |
| CUBIC, windows by lag (the first with wider windows) | 1.12, 1.19 | 1.16, 1.19 |
| Windows by readiness | 1.18, 1.23 | 1.17, 1.25 |

It gained nothing, and the next commit removed it. The traces suggest why. The latest machines are late in every stripe, so there is nothing to even out. And where
a rack's first machine lags, all its other sources are below it in that stripe. A receiver that opens more connections, to sources that announce what they have, was not
built: that is a swarm, and libtorrent's slowest machines here are far later than ours, though its median is a little better. So the verdicts stay.

## Packed weights

The origin sends plain bytes. If a reader's stripes advance together, the whole burst takes 0.67 + 0.33 / stripes of the plain time.

| Option | Verdict |
|---|---|
| Eight stripes or more | 0.79, 0.83 at 100 Mbit/s. But 330 machines would shake hands 2,640 times, and each hop takes twice as long as with four |
| Handing the reading round during the burst | Not built. It needs new connections, and the reader of the moment still has to favour that stripe |
| **Spare machines read, and hold their other stripes back** | Shipped. 40 replicas of 128 MiB on 44 machines that cap themselves took 0.722 and 0.713 at p99, with two stripes (transfer only) |

On real machines the same took 0.82 to 0.86 at 100 Mbit/s, where it had taken 0.88. The first hop is still the limit there: in a traced run at 200 Mbit/s every machine finished a stripe within
a second of its reader. A reader's even share is measured while it holds its other stripes back, so it is too low. Holding them back further made that worse (0.92, 1.00).
The spares that read finish about a fifth later than the rest, which costs time if deaths make the burst need them.

## Stripes for capped connections

EC2 caps a connection at a twentieth of its fastest links, so versions of 4 GiB or more get 24 stripes. A hop then takes the time of 24 chunks, which is 2 to 5% of such a
version over four hops. Several connections for one stripe would avoid that, but need chunks put back in order. Bursts of over 500 machines get fewer, to bound reports and plans.
One holder fed 4.4 GB of BF16 to three machines in 0.695 of the floor, over 24 stripes and links of 2 Gbit/s that the agents capped themselves (one run). Capped connections were not tried.

## Where it ended

The slowest start over the floor, with the range of the medians in brackets. Runs marked * are from just before the last change to the reader's pace.
Old and new ran on different sets of 50 machines. Bursts at once had 45 replicas (48 for 0.3.0 at 100 Mbit/s), and those in steps four times 4.

| Case | Link, Mbit/s | 0.3.0 | Now | Target |
|---|---|---|---|---|
| At once | 100 | 1.23, 1.26, 1.24 (1.18-1.22) | 1.18, 1.19, 1.17* (1.13-1.15) | 1.15, missed |
| | 200 | 1.25, 1.20, 1.19 (1.17-1.22) | 1.22, 1.18, 1.16 (1.12-1.17) | Missed |
| Three machines and the leader killed | 100 | 1.29, 1.30 (1.23-1.27) | 1.24, 1.23, 1.29* (1.15-1.18) | 1.25, met twice |
| | 200 | 1.16, 1.22, 1.20 (1.15-1.20) | 1.25, 1.24, 1.23 (1.16) | Met twice; the third is 1.251 |
| In four steps | 100 | 1.18, 1.19, 1.19, for 2.6 to 2.7 times the bytes | 1.20, 1.15*, for 2.2 and 1.7 times | 1.15 for twice, met once |
| | 200 | 1.16, for 2.9 times | 1.12, 1.16, 1.13, for 2.2, 1.7 and 1.9 times | Met once |
| From SeaweedFS | 100 | 1.46, 1.41, 1.33, with 1.4 to 1.5 copies | 1.22, 1.17, 1.18, with 1.11, 1.04 and 1.03 | As from our origin: met, but for one 1.11 |
| | 200 | Not run | 1.24, 1.20, 1.21, with 1.03 to 1.04 | |
| BF16, from SeaweedFS | 100 | 1.27, from our origin | 0.86, 0.85, 0.82 (0.79-0.81) | 0.8, missed |
| | 200 | Not run | 0.83, 0.85, 0.90 (0.79-0.86) | Missed |

libtorrent, which starts no server, took 1.39 and 1.38 (1.12-1.13) at 100 Mbit/s, and 1.28 and 1.34 (1.12-1.15) at 200, with about four copies from its seed. So our slowest is well
ahead of its slowest, and our median about 0.02 behind its median. Copies are counted at the origin's interface, and so include what TCP sent twice.
Every replica became ready, and SHA-256 matched on all 282 copies of the one fleet that was checked.

The slowest start after deaths is worse than 0.3.0's at 200 Mbit/s, although the medians are level. Only two spares survive there, so some starts probably wait for a reader that has held its other stripes back.
The same showed on one host, with 330 machines of which 5% were slow and 5% were killed: 1.22, 1.22 and 1.23, against 1.18, 1.09 and 1.29 before this work, with medians of 1.04 against 1.06 to 1.13.
So readers now hold back only when chunks travel packed. That came after the runs in the table. The next thing to try is pacing the reader by its own rate, which gave the best small burst.

## Wrong guesses

- That the 8% was lost along the trees, because no uplink had room to make up a lull. It was lost before the first hop.
- That feedback on a stripe's position would even out the children of one machine. Three such rules did no better than fixed windows.
- That the planner's own tests covered its tree builder. Six stripes on five racks crashed it on the real machines, and a test now tries small fleets with many stripes.

## The standard burst at the release of 0.4.0

On a quiet host, alternating 27c8b85 with 2a279bf, the p99 over the floor was 1.117 and 1.127, against 1.082, 1.086 and 1.083. A third new run was cut off by
the batch's time limit. The fetch took 22.8-23.0 s against 22.2, with 8,300-8,600 threads against 6,700. The cause was not isolated.

`bf16-burst` gave 1.040 on that host. On another it gave 0.964 and then 0.879, with the same seed and the same product code, so the runs vary widely.
The first two runs failed `beat_the_floor`, with 9 and 300 violations; only one violation's text was read. That check wrongly assumed that no copy can arrive sooner
than its plain bytes allow. It now allows synthetic weights 0.65 of their size, just under BF16's 0.67, and is unchanged for random data. The third run had it, and no violation.

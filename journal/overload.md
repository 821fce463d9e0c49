# Overload looked like failure

Live runs are `python -m bench.control_plane` with 10,000 machines, on a 32-core host that other work kept busy. Each figure is one run.
"Alone" is the leader's scheduler and the light agents in one process, with virtual time and no sockets. It times only the scheduler's thread.

## The cause

Beside three cold bursts of 1,000, the lead changed with no fault, `/metrics` got 429 or 503, and a flood could collapse. The agents share the host, so they were the first suspects.
But the host was a third idle, three controllers each used a whole core, and their logs said that they had stood still for 5 to 30 s. Alone, one step took 4 s.

The time went to mending a fan-out's trees, in one piece. For each loose feed, the repair looked at every child of every machine, and sometimes measured a whole subtree again for each machine.
The leader was deposed. Its successor read the half-mended trees from the reports, and took 20 s over them, and so did the next. A scrape that had lain unread for 6 s got 429.
By reading we found a way to a 503 as well: summing up the fleet got 1 ms of each turn of the loop, however long the turns were.

## The longest step

Alone, we then looked for other steps of that kind.

| Case | Before | Change | After |
|---|---|---|---|
| Mending trees | 4.0 s | Planning is a generator that counts its work. Heights are kept up to date. A search outside the rack takes in 400 machines, in turn | 0.05 to 0.1 s |
| 3,000 replicas of a version that 2,500 machines are fetching | 1.9 s | Each replica had compared every fetch. Beyond 400 fetches, that now counts against the planner's effort | 0.4 s |
| News from every machine at once | 1 to 2 s | A step takes 1,000 machines' news. To the scheduler the rest is merely late, as it may always be | Not timed |
| 5,000 cold replicas in one request | 0.9 s | Their warm copies are reviewed later | 0.7 s |

The last still deposed a live leader. A request is committed whole, so the leader now warns the standbys first, and they wait up to 2.5 s unless it hangs up.
A leader that is paused or cut off in just that moment is replaced that much later. More patience at all times would have cost every failover.

Small steps do not make the work less. After the loss of a third of 3,000 receivers, the mended plans had not left after 20 s. With over an eighth of the feeds loose, the trees are now built anew, and left after about 4 s.

## Reports of progress

A report cost about 25 us on every controller, twice a second for each machine that fetches. A flood also made the leader fetch ahead onto further machines.

| Option | Outcome |
|---|---|
| Store such a report, and tell the planner of only 1,000 a second | Built. Under a flood, reports still took a quarter of the leader's time, mostly in decoding and freeing them |
| Relay them undecoded, or less often | The agent's own controller would pay all the same. Not built |
| **Beyond 2,000 working machines, agents send them once in 2 s** | 15% with all other reports. A slow machine in such a crowd is found a round or two later |
| Review a fan-out only once a round's reports are in | Dropped. Any other news brings a fresh report between rounds, and a child that looks 2 s ahead of its parent had its tree rebuilt. Tiers now allow for that age |

Real agents showed that a third of their reports also differ in `flows`, which light agents lack, so that counts as progress too.

## A leader that is behind

It took 500 commands, read their 1,000 keys from etcd, decided about 16, and put the rest back. It now takes about twice what it last had time for, and decides for 100 ms and not 40.
It fetches nothing on a guess meanwhile, and plans at once only what a start waits for. These were not timed apart.

Under a lasting flood, every call would outlast its deadline and still start its servers. So requests for starts are refused after 4 s in the queue, once their keys have been read.
Our first version refused before it served. The seeded simulation, with batches of one, then found a leader that did nothing but refuse retries. Now only what a batch has no time for is refused.

## The cost of a placement

The profile was flat, and the leader was busy for over nine tenths of a flood, so overlapping its commits would have gained little.

| Change | Gain by itself |
|---|---|
| A request's next replica stays on the same machine while that is harmless; each version's lasting rules are remembered; eight listeners skip plain starts | Alone, 101 to 74 us a start. Choosing machines fell from 28 to 12 us |
| A start is indexed only in a state that lasts, and counted apart. Its waits go into plain lists and not the library's histograms | Together they had been 6 to 9% of the leader's time, and are 4% |
| Huge pages for the heap | None: 109 us against 102. Dropped |
| Smaller and more frequent garbage collections | The leader spent up to three times as long on them. Dropped |

`py-spy --nonblocking` loses deep stacks, and showed the scheduler at about half of its share. The later profiles come from a timer signal inside the process.

## Where it ended

On a quiet host, alternating with 0.6.0, `peak` rose from 2,169-2,769 placements a second to 3,482-4,234. [The manual](figures-of-0.7.0-and-0.8.0.md#the-control-plane) has those runs. The target of 5,000 is missed.
On the busy host:

| Code | Host's load | `peak`, a second | Leader, us a placement | `cold`, p99, ms | `overload`, a second |
|---|---|---|---|---|---|
| Before | 18 to 28 | 3,395 (`throughput`) | | Seven changes of leader in 40 s | |
| Bounded fan-outs, stored progress | 40 | 3,517 | 264 | 254 | 2,179 |
| Rounds, batches, cheaper placements | 50 to 65 | 5,469 | 171 | 285 | 3,901 |
| The other bounds, and other features | 45 to 60 | 4,547 | 201 | 257 | 2,330 |
| The old garbage collection | 120 | 4,843 | 179 | 479 | 3,206 |

Beside the bursts, a flood still loses about a fifth of the rate, to fan-outs, reports and the watch for stalls. The next step would be to plan fan-outs in another process.
The largest cold request no longer moves the lead, but other calls waited up to 4.7 s around it at a load of 140 (`largest`).

At a load of 85 to 165, `peak` gave 3,358 and 3,845. Commits were then slow on several controllers in turn, and the lead moved once for that reason.

## The origin's accepting

One thread accepted every connection, and waited for each new thread to run. Now 16 wait in `accept`, and each serves what it gets. On two cores beside 40 busy loops, the last of 500 connections was answered after 1.4 to 3.6 s, against 4.0 to 6.8 s.

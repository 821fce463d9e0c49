# Fan-out

## The problem

Every receiver's download is the floor, and its upload is no larger. So nearly all of the fleet's upload is needed and
there is no slack to hide a mistake in: a second for which a machine's link idles is lost for good, and for all below it.
Probes before the design put fixed striped trees at 1.04x the floor but 4.05x with 5% of machines at quarter speed, and
libtorrent at 1.55x. The aim was the first figure with a swarm's steadiness.

Unless marked otherwise, figures are single runs of `bench/fanout.py` (transfer only, encrypted) on a quiet 32-core EPYC
virtual machine, as the p99 of starts over the floor. "Shared" marks a machine under other load. "Model" marks the fluid
model in `tests/simulation/fanout/test_fanout.py`, which has no latency and no noise.

## The shape

| Option | Verdict |
|---|---|
| One chain ordered by progress | Its repairs are exact and trivial, but 330 hops of 21 ms are a third of the floor. Not built |
| Whole-copy doubling, a swarm, libtorrent | Built; see `bench/rivals/` and [fan-out-rivals.md](fan-out-rivals.md) |
| Striped trees, planned centrally and mended locally | Shipped |

**Stripes are contiguous, not interleaved.** Each is an independent in-order stream, so nothing needs them to alternate.
One share of every file gives the origin long ranges, and stays even when a machine has some of the files.

**The wire knows no stripes or versions.** A receiver asks for chunks of a digest, a few ahead, and the sender answers
when it has them. A push would have saved the requests, but socket buffers would then hide a slow receiver for seconds,
and a change of source would lose their contents.

**Threads, not the event loop.** Disk writes must leave the loop anyway, and one loop cannot reach 3 GB/s. A thread for
each connection has no hand-over for each chunk.

### How many stripes, and what chunk size

| Standard burst | p99 | CPU-s | With the control plane, request to ready |
|---|---|---|---|
| 4 stripes, 256 KiB chunks | 1.090 | 308 | |
| 4 stripes, 128 KiB | 1.059, 1.060, 1.062, 1.065 | 389-648 | 1.115 |
| 2 stripes, 128 KiB | 1.037 | 382 | 1.083 |

I expected 2 and 4 to tie, since half the hops take twice as long each. Two won because the first 0.7 s of a burst went
on 1,320 handshakes at once, and probably because the worst path, not the mean one, sets p99: a fourth child waits four chunk
times. Larger versions keep 4 or 8, which use more cores and where filling the pipeline costs nothing. The first version
had 64 KiB chunks and took 41 CPU-s where 128 KiB took 21 (24 machines, shared; the first run was also starved, so
that overstates the gain).

Two stripes cost something with slow machines: 1.244 and 1.254, against 1.176 with four. The trees are deeper, so more slow
machines hide below others and are found only in a second or third round, and each starves half the data instead of a
quarter. The clean burst is the common case and has the tighter target, so two stay. Three were not tried.

For 1,000 x 50 MB, 64 KiB chunks gave 1.070 and 932 CPU-s (partly on fresh memory), and 128 KiB gave 1.120 and 477. The
smaller stays as the least size. If 1,000 whole agents saturate one host, that is the constant to change.

The highest CPU figures are the first run on a fresh virtual machine, which pays for touching its memory. In steady state
the interpreter is 38% of the busy time and the kernel 37%, spread thinly: 330 processes keep every cache cold.
A chunk takes about 95 Python calls over both ends and none stands out, so the lever is the chunk size, not the code.

## Repair

This section describes 0.3.0. [The fan-out at scale](fan-out-at-scale.md) says why its grafts and rebuilds were replaced.

**By the receiver.** A dead machine frees one slot on each of its parents, exactly as many as it leaves orphans, and each
of those parents has every stripe. So the planner tells each child beforehand which freed slot is its own, avoiding any
that hangs from an orphan. Falling back to the grandparent, the obvious way, overloads it by up to 75%. With 5% killed
halfway and no planner for 2 s: 1.087 and 1.095 (4 stripes), against 1.06 with no deaths.

**By the planner.** The first version wove all trees afresh on any fault, which is far less code. On a saturated core
(40 machines) a false verdict reconnected everyone, the handshakes stalled the transfer for about 4 s, and the stall drew
the next verdict. Now orphans are grafted onto freed slots, and the standard is laxer while the whole fleet is slow: a like
run had no verdict and no new plan. Weaving afresh
remains as the fallback. A new leader adopts the trees that the reports show, for the same reason.

**When stripes have drifted apart.** A machine that leaves frees a slot on its parent in the other stripe, which is a leaf in
this one and may be seconds behind. The graft then failed, and the reweave gave every machine the worse of both stripes. Now
an orphan that feeds others takes the slot of a leaf, and only that leaf waits. If no slot is left at all, later tiers give up
theirs before the orphan's own tier is touched. A tier counts as disordered only if a parent is behind in the stripe that it
gives, and a weave deals each spare slot to the stripe in which its owner is ahead. Moving a chain of siblings up, as in a heap,
would keep trees shallower but costs a connection for each level; it was not built.
[real-machines.md](real-machines.md) has the figures.

**Silence.** A sender with nothing to send says so, and passes on whom it waits for and why. That one message tells a
dead source from a starved one, exposes loops, and keeps an origin outage from sending everyone to the origin.
Two mistakes here: asking a silent peer again cost a timeout each time (p99 1.87 with 10% frozen and no planner at all;
36 machines, shared), and fixed timeouts fed each other when 80 agents shared part of one core. Now a silent peer goes to
the back of the list, and each silence doubles the timeout.

## Finding the slow

Half the fleet is downstream of some slow machine, so rates alone blame the wrong ones. Each frame carries the time for
which the sender was starved, and only a feed that is slow while its source was ready counts. The end that does better on
another feed is cleared. Evidence adds up as time lost, so a machine at quarter speed is moved after about a second and one
at 80% after several.

| Wrong guess | What happened | Now |
|---|---|---|
| A source starved under 40% of the time is ready | With machines at two-thirds speed, up to 74 healthy ones were blamed (model) | The rate is corrected for starvation |
| Sources and receivers deserve the same patience | A healthy parent of two slow children was moved among the slow: 1.77x (model) | Sources get longer, so moving the receivers clears them first. A second verdict sinks a machine further |
| If many are blamed, the whole fleet is slow | With 15% slow, some at the roots, nobody was moved: 2.0-2.4x (model) | Three standards, each laxer than the last: 1.06-1.19x |
| One patience suits all | On real links healthy machines have lulls; 34 to 54 of 310 were blamed (model with lulls) | Each second at a healthy pace adds 0.15 s of patience, up to 2 s. A machine that is slow from the start earns none |
| A slow rack shows in what enters it | One that was slow only outbound held the others to 1.9-4x (model) | A rack is also judged by the feeds that leave it: 1.02-1.07x |

Slow machines hide below slow machines, since a starved machine shows nothing of its link. Each layer takes another second or
so to find: 0.8 s of meter, half a report and the patience. With 5% slow on 220 machines the last was found after about 7 s in the two runs that we read, and
the burst took 1.20, 1.19 and 1.17. Timing each chunk from its first byte to its last might show a slow link while it is
starved; that was not built. `bench/fanout.py` drew its receivers with the workload's own seed until commit `5a30a89`, which put
every slow or killed machine first among the receivers, so its earlier figures for those cases are a worst case.

A false verdict is still dear: a healthy machine among slow ones cannot show its speed until a holder feeds it.

## The last second

A stripe that fell behind stays behind, since its tree has only its own share of the upload. When the other stripes end,
their trees are idle. The first attempt let a finished feed ask its source for the next chunks of the late stripe. That put
chunks out of order for the children, and was no better than nothing (1.062 against 1.058 clean; 1.22 with slow machines,
with a final 2 s at a fifth of full speed). Now every machine shares the late stripe out alike, from its far end, so those
chunks flow down the idle trees as their own did: 1.176 with slow machines (4 stripes). The same rule lets a receiver
take a slow holder's stripe from its other sources. It had one bug: a helper whose source lacked the very last chunk
could keep claiming it before the stripe's own feed looked, which is the likely cause of one burst waiting 5 s at 99.9%.

## Late joiners

A joiner hangs from the slots that the previous one has to spare, so each takes 1.01-1.02x and disturbs nobody (40
machines, shared). That chain ignores racks, and no plan can help it: a rack's spare slots are already feeding the next
rack. When more tiers enter a rack than its uplink carries, they are merged, and the early machines wait for the late.

## Where it ended

One run each, so differences of a few hundredths mean little.

| Case | Transfer alone | With the control plane, request to ready |
|---|---|---|
| Standard burst | 1.037 | 1.083 |
| 5% at quarter speed | 1.244, 1.254 | not run |
| 5% and the leader killed halfway | | 1.10, for moved starts too |
| Three bursts | | 1.08. Warm starts took 0.13 s at the median, but the slowest of 50 took 1.2 s |
| 1,000 x 50 MB | 1.070 | not run |
| 16 x 2 GB | 1.013 | not run |
| Uplinks 4 links wide | 1.147, on fresh memory and a contended host; 1.004 copies into a rack | not run |

Of the standard burst's 1.8 s above the floor, about 0.3 s passes before the last fetch begins, 0.5 s fills the trees,
and the rest is launching 300 servers at once (`bench/burst_timeline.py` at commit `2a279bf`).

## Not built

- Putting off deep machines' handshakes until their data is near. It would only help when all machines share one host.
- Frames of several chunks when a source is ahead. A thread that is behind already takes several chunks without sleeping.
- Remembering slow machines from one burst to the next. A machine is often slow only because two fetches share its link.

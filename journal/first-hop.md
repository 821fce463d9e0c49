# The first hop

0.2.0 missed 1.25 times the floor on [links that are capped from outside](real-machines.md). We blamed lulls that add up along a tree,
and meant to take late chunks from a second source. The loss was somewhere else: nearly all of it fell on the hop from the origin's
reader to its children.

The throttle and the probe that this entry arrives at were later replaced by [paced requests](origin-reader.md).

Unless marked, figures are the p99 of starts over the floor from `bench/fanout.py --namespaces` (transfer only, no rate given), one run
each, on a shared 32-core machine. Settings in one row ran side by side. Knobs and the number of stripes were scratch patches.
"Full scale" is 100 Mbit/s, an MTU of 60,000, 512 KiB chunks and a floor of 21.6 s (16 s for 200 MB, with 256 KiB chunks). "An eighth" divides
rate, packets, chunks and least windows by about eight, so that 100 to 330 machines fit: 12 Mbit/s, an MTU of 7,200, a floor of 20 s.

## Designs against lulls, in a fluid model

330 machines, a floor of 40 s, one chunk's delay a hop. Each machine receives at a quarter of its rate for 0.3 s every 10 s. In the
second figure of each cell every connection also stalls that often. The 90th percentile, which is what ten percent of spares leave.

| Design | 2 stripes | 4 | 8 |
|---|---|---|---|
| The trees, with no lulls at all | 1.02 | 1.02 | 1.03 |
| The trees | 1.10, 1.16 | 1.09, 1.12 | 1.08, 1.09 |
| A starved feed takes any chunk that its source has and it lacks | 1.10, 1.16 | 1.09, 1.12 | 1.08, 1.09 |
| Each machine favours its latest stripe | 1.12, 1.19 | 1.12, 1.14 | 1.12, 1.13 |
| **Each favours the stripe that it forwards** | 1.08, 1.14 | 1.07, 1.10 | 1.07, 1.08 |
| That, with narrower trees of forwarders that run ahead of the leaves | | 1.07, 1.09 | 1.07, 1.08 |
| Trees that ignore racks, and so are shallower | 1.09, 1.15 | 1.07, 1.11 | 1.07, 1.08 |

Lending gains nothing: a starved machine's source is about as far behind in the other stripes as the machine is. The swarm agreed. On 99
machines at 50 Mbit/s it took 1.11 clean and 1.17 with lulls, where the trees took 1.07 and 1.18 (before `links.sh` lost packets, as below). So no design was worth more than 2% against
these lulls, apart from more stripes, while runs with four and eight stripes were losing 15% more than the model.

## What the virtual machines' counters said

Read again, the counters of the 314 machines show that they sent more than they received: 11% more under plain TCP, 4 to 5% in a burst,
3% with Cubic, and nothing when agents capped themselves. The agents' logs show 73 sources given up as silent, several just as the
whole fleet dipped. So packets were lost, and single connections stalled. Our namespaces lost none on the way out, because a cap on the
sender's own interface lets TCP see the queue. `links.sh` now queues a copy of each packet, and with no clamp it too retransmits 4 to 5%.

## Finding it

We printed each stripe's lag behind a perfect link by depth in the tree. 33 machines, full scale, 0.2.0, 20.5 s into a run that took 1.21:

| Depth | Reader | 1 | 2 | 3 | 4 | 5 | Leaves |
|---|---|---|---|---|---|---|---|
| Seconds behind | done; it had been 3 s ahead | 3.2 | 3.1 | 3.2 | 3.2 | 3.5 | 3.5 |

The reader had 0.8 s of ranges in flight, so its inbound queue was always full. Acknowledgements from its children waited in that queue.
Their windows were clamped to 80 ms, so their rate was 80 ms over the round trip, and their estimate of the link, which sets the
window, sank with it. The deeper the queue the worse: 1.46 with 200 ms. The virtual machines drop at 100 to 150 ms, and we had tuned on 50.
On nine of them the two readers drew 18 to 30 MB/s from the origin where 12.5 was due, and sent 7 to 9.

## Options

33 machines, full scale, two stripes, no lulls.

| Option | Queue of 50 ms | 200 ms | Verdict |
|---|---|---|---|
| 0.2.0 | 1.21, 1.31, 1.15, 1.24 | 1.46 | |
| No clamp | 1.09, with 4% sent twice | | On the virtual machines 1.31 and 1.40 |
| Reno, which every kernel allows | 1.18 | | No gain once the reader was mended, here or with 8 stripes or lulls |
| Reno and segments of 16 kB | 1.13, 1.13 | 1.29 | The same. On a queue of 15 ms it sends 1% twice in place of 8%, but is no faster |
| Three times the window for the reader's children | 1.09 | 1.05 (with the row above) | The reader itself ends 4 to 5 s late |
| The reader has 90 ms in flight, in small requests | 1.19 | | Still too much: its bytes pass one machine's queues, a peer's pass two |
| The reader has 45 ms in flight | 1.05, 1.05, 1.05 | | Everyone ends within 0.3 s |

The last is the design, but no fixed figure holds. In one run the reader starved its tree (1.10), and in others with
a fixed floor it ran ahead again (1.45, 1.46). So it eases off while it is ahead, and goes straight back
up when a peer has had to wait for a chunk. Two mistakes on the way: looking only at the last chunk missed most waits, since a range
brings several (1.20-1.27), and climbing back in steps of 7% was too slow (1.17, 1.24).

Clamping the origin's sockets would need no extra requests, but its client does not show them. Small requests took the virtual origin from
about 20% of its core to 30%, and are used only while a peer competes for a link under about 100 MB/s a stripe.

### A far origin

One trial with requests delayed like a bucket's (20 ms and a long tail, 57 ms on average) looked fine: nine machines took 1.08 and 1.06 with two and
four stripes, against 1.27 and 1.23. Longer delays and faster links did not. While every stripe waits for the origin, the best rate seen is only
what the throttle let through, so it crept up in steps of 7%. Five or six machines unless marked, floors of 6 to 12 s, with the delay drawn evenly:

| Link, delay | 0.2.0 | Always throttled | Let go if its quickest answer is slow | **Probed first** |
|---|---|---|---|---|
| 400 Mbit/s, 100-200 ms | 1.13, 1.13, 1.12 | 2.08 | 1.19 | 1.19 |
| 400 Mbit/s, 10-200 ms | 1.28, 1.24, 1.25 | 1.74 | 1.62 | 1.33 |
| 2.5 Gbit/s, 20-100 ms | 1.23, 1.21 | 1.66 | | 1.24 |
| 100 Mbit/s, 20-100 ms, nine machines | 1.27, 1.39 | | 1.16 | 1.18 |

On a busy link a far origin cannot be told from a full queue, so the reader begins with 48 KiB in flight and counts quick and slow answers. A far origin
is then read as in 0.2.0, with the same ranges and the same pause; without the pause the second row took 1.47. The probe costs three of its round trips,
0.2 to 0.8 s. Also tried: letting go of any reader that stays late. One hiccup then set a near reader flooding for good (1.32).

The verdict can be wrong. A reader that is short of CPU, or takes over midway on a busy link, finds a near origin far. Forcing that verdict, and with no
pause, nine machines took 1.17 in place of 1.06. The log says when an origin is found far.

It can be wrong the other way too. An origin whose answers take 25 ms at the median, with a long tail, passes as near, and three requests cannot ride out that tail.
At 1 Gbit/s, 0.2.0 took 1.12 and this 1.24 for 1 GB (1.19 and 1.79, 1.15 and 1.44 on shared cores), and 1.13 and 1.31 for 3 GB, with four times the requests.
That is how a bucket in the same region behaves, so an origin that is object storage is now never probed or throttled. The cost remains for
`weightline origin` with such delays, which includes files that it has adopted in place in a bucket.
With a stand-in counted as object storage, five machines side by side with 0.2.0 took 1.11 against 1.13 (400 Mbit/s, 100-200 ms) and 1.26 against 1.26 (10-200 ms).
At 1 Gbit/s and 0-25 ms they took 1.13 against 1.14 for 3 GB, and 1.21 and 1.41 against 1.26 and 1.20 for 1 GB. Requests were within 14%. The long tail was not run again.

### The same fault at every full uplink

With the reader mended, nine machines with four stripes still took 1.23, as the virtual machines did. The readers' own feeds were late:
their acknowledgements waited behind what the readers sent. A window now grows while its feed gets under 90% of its share.

| Nine machines, full scale, a queue of 100 ms | 2 stripes | 4 |
|---|---|---|
| Windows of 80 ms | 1.12 | 1.23, 1.23 |
| Of 120 ms | 1.08 | 1.16 |
| Growing up to 120 ms | 1.08 | 1.05 |
| Growing up to 160 ms | 1.06, 1.09, 1.08 | 1.05, 1.07, 1.06 |

### Favouring what is forwarded

An agent knows that it forwards a stripe when a peer waits for its chunks, so neither plans nor the wire changed. 110 machines, an eighth,
a queue of 100 ms, 11 cores to themselves:

| Window of a forwarded stripe | Clean | With lulls |
|---|---|---|
| As the others', but quicker to grow | 1.115, 1.107 | 1.173, 1.206, 1.197 |
| **1.3 times** | 1.095, 1.098 | 1.167, 1.172, 1.171 |
| 1.6 times, and no window grows | 1.148 | 1.196, 1.200 |

On 13 machines it costs about 1% (1.058, 1.072, 1.069 against 1.054, 1.062, 1.064), since the leaves pay and there are few spares.

## Where it stands

A queue of 100 ms unless marked, and 11 cores to themselves. "Before the probe" is `77967d4`, and the last column is `5b4e10a`.

| Case | 0.2.0 | Before the probe | Now |
|---|---|---|---|
| 33 machines, full scale, an origin 7 ms away | 1.61 | 1.06 | 1.08, 1.08, 1.06, 1.05 |
| 330, an eighth | 1.41 | 1.13, 1.11 | 1.15 (on a slower host: 205 CPU-s against 140 and 176) |
| The same with lulls | | 1.18 | 1.20 (likewise) |
| The same with 5% killed | | 1.13 | |
| The same, clean, by the swarm | | 1.30, with 16% sent twice and 4.7 copies into a rack | |
| 66, an eighth, 5% at quarter speed (shared cores) | 1.45, 1.44, 1.40 | 1.17, 1.13, 1.14 | |
| 99 at 50 Mbit/s, a queue of 50 ms, lulls, 4 stripes | 1.18, 1.21, 1.26 | 1.22, 1.16, 1.20 | |
| The same, 8 stripes | 1.25, 1.26, 1.24 | 1.25, 1.23, 1.22 | |
| From request to ready server: 330, an eighth, a floor of 40 s, short of CPU | | | 1.24, 1.27; 1.29 with deaths |
| The same on 220, with CPU to spare | | 1.10; 1.16 with deaths (before forwarded stripes were favoured) | 1.13, 1.14, 1.12; 1.13 with deaths |

Of the 2.5 s by which 330 machines passed a floor of 20 s, headers and acknowledgements account for about 0.4 s by arithmetic, and filling nine levels for 0.8 s by
the fluid model. The traces put about 0.3 s before the first hop. The rest is lost a little at a time, most of it at the reader. Lulls add about 1.1 s, of which a
machine's own are 0.45 s.

In the lab, where agents cap themselves, none of this code runs. Five workloads of `bench/fanout.py` (66 machines, and `large-model` whole) stayed within 0.003 of 0.2.0.

**Still wrong.** Eight stripes on a queue that holds seven packets gain nothing: their least windows alone overflow it, and 5 to 6% is sent twice. Segments of 9 kB
cured that loss in a trial (0.2%) but cost CPU on every link. Windows give way to other traffic that keeps a queue full. Slow machines at the tops of the trees still
cost a verdict's time.

## On virtual machines

Nine one-core machines at 100 Mbit/s, from request to ready server. The throttle was in its first form: it never eased off below 30 ms and two round
trips, and peers' windows were fixed.

| Code | 2 stripes | 4 stripes (600 MB) |
|---|---|---|
| 0.2.0 (500 MB) | 1.62, 1.33, 1.52 | |
| 0.2.0 with no clamp (250 MB) | 1.31, 1.40 | |
| With the throttle (250 MB) | 1.14, 1.12 | 1.22, 1.19 |
| libtorrent (250 MB), with 3.07 copies from the origin and no server | 1.10 | |

With two stripes every machine then received about 12.1 MB/s, where plain TCP got 12.2 to 12.6.

## Wrong guesses

- That the trees' depth was the loss, and a second source the cure. One table of lag by depth would have shown it at any time.
- That the clamp could only help. It made every feed depend on queues that others fill.
- That BBR's probing or the large packets were to blame. Changing them helped only until the reader was mended.
- That evening out a machine's stripes would help. It takes from the subtree to give to a leaf.

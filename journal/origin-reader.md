# The origin's reader

0.3.0 read the origin 64 MiB ahead in 16 requests, on the agent's event loop. A far origin answers after 30 to 100 ms, takes 1 s over 1% of
requests and sends 85 MB/s a connection. Against one, a start at 25 Gbit/s took 7 to 10 times the floor. It also throttled our own origin and not a
bucket, so benchmarks missed the path that users have.

Figures are single runs of `bench/origin.py` on an otherwise idle virtual machine of 32 cores, with files on tmpfs, unless marked. The first design reached neither 1.25 times the
floor nor 10 GB/s. [The second round](#the-second-round) has what followed.

## The roofline

A range of 8 MiB is out for 65 ms and then 99 ms. So 25 Gbit/s needs 510 MB in flight, and delivery in order needs about twice that to ride out a repeated request.
Receiving, hashing and writing into new pages cost about 1 core-second a GB, so 3.1 GB/s needs three to four cores if none waits for another.

## The client

| Option | Verdict |
|---|---|
| Python threads on sockets, with signed URLs | Not built. Python's TLS takes the interpreter lock for every 16 KiB, and signing needs extra rights on Google and Azure |
| AWS's CRT | S3 only. It is the peer below |
| **obstore, driven by a thread of its own** | Every provider and their credentials. A range arrives in one buffer that Python does not copy, but obstore allocates it |

| Read by | Ours, hashed: GB/s, core-s a GB | CRT, not hashed |
|---|---|---|
| One process, far, ranges of 4 MiB | 2.5, 1.27 | 3.1, 0.89 |
| Eight, far, 8 MiB (two slow bursts ran beside it) | 2.6, 1.66 | 2.8, 0.98 |
| Eight, near, 4 MiB, the first threaded stand-in | 2.9, 1.45 | 5.7, 0.85 |
| Eight, near, 8 MiB, the stand-in with fewer turns | 3.9, 1.71 | 5.2, 0.99 |
| Eight, far, 4 MiB, TLS | 2.0, 2.94 | 2.4, 1.38 |

Eight processes are no faster than one with either client, which points at the stand-in. On a busy host, eight stand-ins in place of one raised
the total from 1.3 to 3.3 GB/s, and with fewer turns from 3.9 to 6.2. Its interpreter lock was held only 37% of the time, so the loss seems to be in handing it over.
Several processes are the next step. They need the index of keys and the open uploads to be shared.

## One start of 9 GB at 25 Gbit/s

| Code | Over the floor | Peak memory |
|---|---|---|
| 0.4 s ahead, ranges of 4 MiB | 2.09; 2.06 from a near origin | 630 to 730 MB |
| Six answers ahead, ranges of 8 MiB, and other changes to the relay | 2.73, 2.52 | 1.0 to 1.1 GB |

0.3.0 had not finished when the benchmark was stopped after 80 s, set-up included. For 1 GB on a busy host it took 4.4 s against 1.5 s.
Near and far take equally long, so distance is no longer the limit. The agent uses under three cores, so something in it is serial.
The second row changed three things at once, one of which was 24 stripes in place of 8.

### What is serial

It is the interpreter lock, and the cost is in the number of turns at it and not in the bytes. With writing and hashing both taken out, a fetch was no faster on a busy host.
A range took 0.23 s at the 90th percentile by the client's own clock, but was held for 0.5 s, because the reader's event loop ran 45 ms behind and a read needs many turns of it.
That loop used a fifth of a core. A trace of its context switches showed three quarters of its time spent waiting for the lock in one place:
uvloop takes the lock to close each cancelled timer, and a request had four.

The lag then kept itself going. A range was an eighth of a stripe's window, so 24 stripes made 320 requests a second or more at any rate, plus remainders.
They filled the loop, the measured rate stayed low, and so the ranges stayed small. Reaching full speed took over a second.

Before the fix, each of these was tried by itself on a fetch of 6 GB with 24 stripes, outside a cluster; two runs each, over the floor. The machine slowed by up to a third in the later rows.

| Change | Over the floor | Requests | Verdict |
|---|---|---|---|
| CUBIC at the stand-in, which all rows have | 1.64, 1.61 | 1,520 | Kept for loopback. On a busy host the 90th percentile of a range fell from 0.31 to 0.23 s |
| asyncio's own loop, which all later rows have | 2.11, 1.78 | 1,640 | No: every wake-up from another thread gives up the lock |
| An arena for each thread, never trimmed | 1.79, 1.95 | 1,600 | No gain, and 500 MB more |
| One heap of huge pages, never trimmed, which all later rows have | 1.93, 1.78; 1.88, 1.97 | 1,570 | No gain |
| No lock round the writes to a file | 1.81, 1.73 | 1,560 | Within the noise |
| No writes at all | 1.53, 1.52 | 1,500 | So the writes are not the main loss |
| **8 stripes** | **1.44, 1.56** | **970** | The loop ran 4 ms behind, not 13 |
| 8 receiving threads; rarer garbage collection | 2.13, 2.14; 2.10, 2.03 | 1,650 | No gain |
| Ranges of 16 MiB; 1,350 MiB ahead | 2.61, 2.46; 2.49, 2.51 | 1,700 | The ranges never grew to the limit |
| A switch interval of 0.5 ms | 3.08, 2.52 | 1,860 | Worse |

So the fix makes fewer requests and fewer turns. Ranges follow the rate of all stripes together, and neighbouring pieces are cut evenly. A stripe sends only two first
requests when there are many stripes, since those are small and arrive in pieces. The hedges share one timer for each 10 ms. The limit on memory rose to 1,200 MiB, so that one refill of a stripe is two
full ranges. These went in together, and their separate gains were not measured.

| One start of 9 GB, in alternation | Over the floor | Agent's cores | Peak memory | Anonymous, 1.5 s later |
|---|---|---|---|---|
| Before | 2.65, 2.76, 3.29 | 2.7 | 840 to 1,020 MB | 82 to 112 MB |
| **After** | **1.64, 1.63, 1.75** | 3.9 | 1,040 to 1,110 MB | 68 to 77 MB |

Of the 1.8 s that are still lost, about 0.8 go before the rate is up, and the rest to a steady rate of 2.3 to 2.5 GB/s where the link has 3.1.
The lock is probably still the limit: each chunk's hash takes a turn, and obstore takes it from a thread of its own for every head and body.
Hashing and writing a whole range in one native call, and fewer stripes on a machine that reads them all from the origin, are the next things to try.

Eight readers with a stand-in each (`--origins 8`) read 4.7 GB/s in one run, at 2.0 core-seconds a GB and 1.006 copies. One stand-in is still one process.

## Late requests

A request is repeated after 1.25 times the 90th percentile, and a whole range after three times. On fast links the origin sent 1.000 to 1.004 copies. Repeats were first counted in requests, and slow
links then took up to 1.15 copies, probably because small paced requests earned the repeat of large ones. Counted in bytes, they took 1.002 and 1.01. The gain of hedging by itself was not measured.

## Slow links

The [throttle](first-hop.md) limited bytes in flight, which needs the origin's distance, so it had to probe and left buckets alone. Spacing the requests at a rate needs no distance, and replaced the
throttle, the probe and the pause. Nine machines in namespaces, 100 Mbit/s, a queue of 100 ms, two stripes, 300 MB; the p99 over the floor:

| Code | Near | Far |
|---|---|---|
| 0.3.0 | 1.07; 1.09 on a busy host | Not run; 1.39 on twelve real machines with the throttle off |
| Paced, with 1.1 even shares at least | 1.20; 1.16 and 1.24 on a busy host | 1.17; 1.20 and 1.24 on a busy host |

So the two are now alike, but **a near origin lost a tenth** in this case. A likely cause is that a paced flow does not yield: a reader that is ahead keeps its own queue full, where
the throttle went down to 0.3 of a share. With the least rate lowered to 0.65 of a share, it was run again, eight bursts side by side:

| Code | p99, two runs | On a busy host, where 0.3.0 took 1.10 to 1.27 |
|---|---|---|
| **As shipped** | 1.14, 1.15 | 1.15 to 1.21 |
| Peers keep BBR | 1.14, 1.14 | 1.15 |
| The reader takes at most 1.33 shares, not 2 | 1.10, 1.13 | 1.12 to 1.17; 1.37 and 1.38 when 0.3.0 took 1.27 |
| Both | 1.10, 1.12 | 1.19 when 0.3.0 took 1.27 |

With two stripes, two shares are the whole link, so the lower limit wins back about half of the loss. It is not shipped, because a spare machine that reads BF16 needs 1.8 shares,
and that case was not measured with it. The limit should probably follow how well the version packs.

## A client that panics

When descriptors ran out, obstore once dropped a connection outside its runtime, panicked, and left its pool poisoned for good. A panic now replaces the client and counts as passing trouble.

## The second round

With eight stripes in place of 24, release 0.4.0 took 1.22 to 1.26 on the idle machine, and not the 1.63 to 1.75 that we had published. On 16 cores of a shared one it took 1.43.
We then plotted how far the fetch was behind a perfect link. The lag grew for the first second and then stayed level, so the interpreter lock was no longer the limit, and no redesign was needed.

| Where the time over the floor of 2.88 s goes | 0.4.0 | Now, with eight stripes |
|---|---|---|
| Listing a file's copies, and the first answer: two round trips that cannot overlap | 0.2 s | 0.2 s |
| Opening the window | 0.4 s; 0.9 on 16 cores | 0.1 to 0.25 s |
| Steady state, slow answers included | 0 | 0 |
| The last stripes ending alone, and the pin | 0.1 s | 0.02 to 0.15 s |

Each change was added to the one before, on a fetch outside a cluster, on 16 cores of the shared machine.

| Change | Over the floor | Core-seconds | Verdict |
|---|---|---|---|
| The window also follows arrivals in any order, timed from the request, and a rise wakes the stripes | 1.51, 1.33 | 19.7, 17.2 | The first run also paid for the stand-in's cold pages. The rate only doubled each round, since the wait for the answer diluted it |
| Arrivals are timed from the head of the answer, and four threads receive in place of two | 1.26, 1.25 | 18.0, 17.3 | Kept. The two were not measured apart |
| Buffers stay on the heap (`mallopt`) | 1.16, 1.12 | 15.6, 14.9 | Kept. It did nothing in the first round, when the lock was the limit |
| The heap in huge pages | 1.17, 1.14 | 13.4, 14.5 | Not kept. It needs `GLIBC_TUNABLES=glibc.malloc.hugetlb=1` before the process starts, and gains only processor time |
| That, and ten answers ahead in place of six | 1.12 | 12.8 | Within the noise |

Large versions then got 24 stripes again, for links whose connections are each capped. That took 1.26, 1.19 and 1.25, where eight took 1.20 and 1.14, and more first requests gave 1.23 and 1.26.
The first arrival released a hundred small requests that came in pieces, so now they wait until the link has shown 100 MB/s, and then come whole.
That took 1.28, 1.24, 1.20 and 1.31, against 1.32 and 1.26 with the rule off, which is within the noise. Ten answers ahead gave 1.27 and 1.28. In a cluster a start then took 1.29, 1.26 and 1.24.
So the 24 stripes cost about 0.08, and a machine that reads every stripe from the origin gains nothing by them. The agent held 93 to 99 MB 1.5 s after the fetch, where 0.4.0 held 71.

Two ways to save the rest were weighed and not built. Opening the whole window at once on a link that is known to be fast would save 0.1 s, but if the origin is the slower one,
a gigabyte arrives out of order and the whole tree waits for it. Sending the objects' keys with the plan would save a round trip, but the catalog would have to follow repairs and purges.

### The reader alone

The 4.7 GB/s was mostly the benchmark. It was over in 2.5 s, of which the ramp and the slowest request took most, and AWS's client gave 5.3 beside it.
The stand-in also used 1.06 core-seconds a GB for our client and 0.37 for AWS's. That looked like our fault, but it was the kernel moving the origin's pages between its lists at their first reads, and ours always ran first.
The benchmark now reads the pages beforehand, and can go over the files several times. With 48 GB on 16 cores, ours then gave 9.9 and 8.9 GB/s, and AWS's 9.4 and 9.1. With the change below it gave 9.97, 10.66 and 9.86, and AWS's 9.12 to 9.64.
For only 6 GB both gave 3.1 to 3.7 before the repeats were mended.

One fault was ours. A reader with one stripe had earned no repeat in its first 35 requests, so among eight readers one nearly always sat out a slow answer. A file now advances 1% of its size.
One stripe of 1.1 GB alone took 0.83 to 0.97 s in seven runs of eight, and 1.4 s in one. AWS's client repeats nothing, and needed 1.6 s or more for less.

### Where the extra copies came from

The origin sent up to 1.19 copies on 1,000 machines, counted at its interface. There were four causes.

| Cause | Evidence | What was done |
|---|---|---|
| Repeats of answers that only stood in a queue | The two allowances permit 8% | A repeat that loses lengthens the wait. We first fined it four times its bytes, which left nothing for answers that were really slow |
| Paced requests piled up when the link gave less than the pace. Each opened a connection, and TCP resent 60 kB segments as probes for lost tails | In namespaces with lulls, bad runs had 640 to 1,400 connections, about 1,000 probes, and 4 to 10% more on the wire than the origin counted | At most 0.3 s of requests are unanswered |
| A rebuilt tree had other readers, and the old ones dropped what they had read ahead | 2 to 3.5 MB each time: 1.07 and 1.08 copies of 128 MiB for 40 starts over 2 s | A reader now stays when [trees are rebuilt](fan-out-at-scale.md) |
| Machines that are starved of processor time give up their peers | 300 Pods took 1.00 copies on 32 cores and 1.11 on 16 | Nothing: that is the fallback doing its job |

Nine machines in namespaces at 100 Mbit/s, with lulls, side by side, one run each:

| Code | p99 over the floor | Copies on the wire | Connections |
|---|---|---|---|
| 0.4.0 | 1.148 | 1.037 | 256 |
| **Now** | 1.084 | 1.017 | 118 |
| With requests twice as large | 1.095; 1.120 from a far origin | 1.016; 1.027 | 84; 88 |

Larger requests were not kept, since with two stripes one answer would fill a short queue. When the host froze for 15 s and more, every variant sent 1.05 to 1.24 copies, 0.4.0 among them.

## Wrong guesses

- That threads which send without the interpreter lock would carry one process to 10 GB/s.
- That the mean rate since the start would open the window quickly. By arithmetic it grows only 1.7 times in half a second, so the rate is now taken over each request's own time.
- That page faults on fresh buffers were what held a start back, and then that they did not matter.
- That reaching the link's rate would take a client of our own.
- That any paced rate well under the link's is harmless.

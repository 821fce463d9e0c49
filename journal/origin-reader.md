# The origin's reader

0.3.0 read the origin 64 MiB ahead in 16 requests, on the agent's event loop. A far origin answers after 30 to 100 ms, takes 1 s over 1% of
requests and sends 85 MB/s a connection. Against one, a start at 25 Gbit/s took 7 to 10 times the floor. It also throttled our own origin and not a
bucket, so benchmarks missed the path that users have.

Figures are single runs of `bench/origin.py` on an otherwise idle virtual machine of 32 cores, with files on tmpfs, unless marked. **The goals of 1.25 times the
floor and 10 GB/s were not reached.**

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

## Wrong guesses

- That threads which send without the interpreter lock would carry one process to 10 GB/s.
- That the mean rate since the start would open the window quickly. By arithmetic it grows only 1.7 times in half a second, so the rate is now taken over each request's own time.
- That page faults on fresh buffers were what held a start back.
- That any paced rate well under the link's is harmless.

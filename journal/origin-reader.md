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
A guess is the memory: every range is new pages, and is freed under the interpreter lock. Keeping freed memory (`M_TRIM_THRESHOLD`) saved a tenth of the CPU on a busy host.
The second row changed three things at once, so it does not show which one cost time.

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
the throttle went down to 0.3 of a share. The least rate has since been lowered to 0.65 of a share, and this case was not run again.

## A client that panics

When descriptors ran out, obstore once dropped a connection outside its runtime, panicked, and left its pool poisoned for good. A panic now replaces the client and counts as passing trouble.

## Wrong guesses

- That threads which send without the interpreter lock would carry one process to 10 GB/s.
- That the mean rate since the start would open the window quickly. By arithmetic it grows only 1.7 times in half a second, so the rate is now taken over each request's own time.
- That any paced rate well under the link's is harmless.

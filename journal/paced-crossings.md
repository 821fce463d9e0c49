# Pacing what crosses between sites

## The problem

On links that the kernel caps, 7 to 10 sites took 1.3 to 2.1 floors, where the lab's lossless links gave 1.1 to 1.2. A trace of each stripe's progress, with each machine's TCP counters, showed why.
The origin's reader was paced at the whole of its link, headers aside, so its queue filled and its ranges ended in bursts. Each burst then left through 32 connections at once, into a queue of 160 packets.
With BBR, 5 to 10% of all packets were sent again. A stream is as late as its latest lane, and a site whose link is needed in full never makes up a pause.

## What was tried

`bench/real_machines/namespaces.sh` ran six sites of 4 MB/s with packets of 3,000 bytes, roomy disks and a floor of 16 s. This kernel has no `netem`, so the far runs passed all packets through a small
delay line on a TUN device, with round trips of 54 to 300 ms. Each cell is the worst site of one run on six cores of a loaded host.

| Reader's pace | Lanes of a site | Their control | Their pace | No round trips | Far | Packets that one gateway sent again |
|---|---|---|---|---|---|---|
| 1.0 | 32 | BBR | | 1.37 | | 1,900 to 4,300 of 38,000 |
| 1.0 | 8 | BBR | | 1.32 | | 800 to 2,700 |
| 0.92 | 32 | BBR | | 1.28 | 1.52 | 1,500 to 4,500 |
| 0.92 | 32 | CUBIC | | 1.24 | 1.42 | 300 to 1,600 |
| 0.92 | 4 | BBR | | 1.30 | | 200 to 2,800 |
| 0.92 | 8 | CUBIC | | 1.19 | | 10 to 400 |
| 0.93 | 32 | BBR | 0.96 | | 1.31 | 0 to 10 |
| 0.93 | 32 | CUBIC | 0.96 | | 1.25 | 0 to 35 |
| **By the queue** | 32 | BBR | **By the packets' size** | | 1.29 | 0 to 130 |

## What was chosen

- **A visitor names its stripe's share of its site's configured rate, and the gateway keeps to it.** That protects the queues at both ends. Each packet is charged 120 bytes, so no share of headers has to be guessed.
- **The origin's reader eases off while its last eight answers were all late.** Its client hides the sockets, so it cannot count packets. A fixed 0.93 would cost a link with large packets 7%.
  It first took the other stripes' parts for a queue, and ran at 0.94 in the lab. It now allows for those, and runs at about 0.97.

The far runs are now one floor at the link's real rate, 17.2 s, and 3 s of connecting and hops. With full disks and a mirror they took 1.31, and 1.46 to 1.54 when the origin's reader died halfway.
After [the later changes](full-disks-among-sites.md), eight such sites with another seed took 1.30 and 1.27, and 1.50 with that death.

## What lost

- **Fewer lanes** cannot fill a path that caps each connection, and gained less.
- **CUBIC** gains 0.06, but would lose far more on a long path that drops packets at random. That was not measured. The host's choice stays.
- **A pace that rises until the first loss** would spare sites that understate their rate, but each stream would pay for one overflow.
- **A limit on the bytes in flight** needs no configured rate, but delayed acknowledgements hide the queue from it, and it starves beside other traffic. Neither of these two was built.

## Costs

A site that understates its rate gets no more than it stated, from other sites as from the origin. A late stripe cannot use the others' shares, though they still help with its last chunks.
Sites with no configured rate, or with stripes of over 100 MB/s, are not paced.

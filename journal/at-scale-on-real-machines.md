# A thousand replicas and a hundred sites, on separate machines

## The questions

One host of 32 cores cannot time either case. A thousand agents need about 29 of its cores, and took 2.0 floors there where the simulator gives 1.03.
Thirty-two sites filled 12 cores, so a hundred would need 40. The simulator has no TCP, no queues and no processor. So only more machines can answer these:

1. Do 1,000 replicas in one site start within 1.12 floors at p99 on full disks, and within 1.2 if 5% of the machines and the leader die halfway? What does libtorrent take?
2. Does the worst of 100 sites finish within 1.3 floors, from an origin that is twice as fast as one site's link? Do the others stay within 1.35 if a site that feeds them dies?
   What do libtorrent and each site pulling for itself take?

## The smallest fleet that answers them

[Earlier runs](real-machines.md) gave each agent a virtual machine and 100 Mbit/s, which took a thousand cores. Now several nodes share a host, each in a network namespace behind its own
link, which the kernel caps, and the links and the model are scaled down together. Those runs put an agent and its share of the tunnels between the hosts at about 0.15 of a core for 20 Mbit/s.
A slower link would be no model of a real one, since the agent's least windows would fill its queue.
So three agents go to a core, which should leave it over half idle: 180 hosts of two cores for 1,080 agents, and four more for the controllers and the origin.
A site with its controller, its catalog and two or three machines should need under one core at 32 Mbit/s, so the second fleet has a host of two cores for each site, and one for the origin.

## The method

`bench/real_machines/` has the scripts. Every link is a `tbf` with a queue of 120 ms, each way, and counts headers. Traffic between hosts passes through tunnels on the same cores, processors differ by up to a factor of two,
and the hypervisor withheld 5% of the median host's time and 40 to 60% of the worst's. No rate was given to the product but a site's own link. Before each run the agents start anew on full disks, and a new version is published.
Replicas run until all are ready. Each server checks its files, and every copy is hashed again afterwards. The five clusters took 265 core-hours.

## What the rehearsals found

With 13 to 28 agents in namespaces, bursts took 1.2 to 1.3 floors, because [the origin's reader overran its link](bugs/origins_reader_overran_its_link.md). These ran side by side on four shared cores.

| The reader's idea of its link | Seconds of idle link, in a floor of 24 s | 9 machines at 100 Mbit/s, p99: near origin; far; BF16, twice |
|---|---|---|
| The highest 0.8 s | 3.6, 4.1 | 1.27; 1.28; 1.25, 1.57 |
| **The best mean over 3 s** | 0.9, 1.0 | 1.14; 1.12; 1.13, 1.04 |
| That, and 0.9 of a share while it leads by 0.7 s | 0.9, 0.9 | |

## A thousand replicas

Commit `2924b167`, with 1,080 agents in 25 racks, six to a host of two cores. Links had 20 Mbit/s and packets of 9,000 bytes, and the origin 80 Mbit/s. The model has 120 MB, so the floor is 48 s.
Disks hold 1.25 models, and were 97% full of 40 older versions. The median host was 37% busy and the busiest 58%. Runs with deaths alternated with the others, and killed 54 machines and the leader after 24 s.

| Run | Median | p99 | Slowest | Origin copies | Mean seconds: before the fetch | Hops | Link idle | Pin | Launch |
|---|---|---|---|---|---|---|---|---|---|
| Clean | 1.128 | 1.150 | 1.164 | 1.04 | 0.44 | 1.75 | 3.41 | 0.33 | 0.23 |
| | 1.134 | 1.145 | 1.157 | 1.06 | 0.50 | 2.11 | 3.15 | 0.29 | 0.20 |
| | 1.095 | 1.103 | 1.110 | 1.04 | 0.36 | 1.69 | 1.70 | 0.43 | 0.36 |
| With deaths | 1.142 | 1.190 | 1.196 | 1.08 | 0.55 | 1.63 | 4.37 | 0.23 | 0.17 |
| | 1.112 | 1.173 | 1.183 | 1.06 | 0.42 | 1.61 | 2.90 | 0.31 | 0.23 |
| | 1.084 | 1.126 | 1.136 | 1.07 | 0.42 | 1.36 | 1.94 | 0.28 | 0.21 |
| libtorrent | 1.222 | Unfinished | | 4.28 | | | | | |
| | 1.156 | 1.279 | Unfinished | 4.03 | | | | | |
| | 1.148 | 1.285 | 1.420 | 4.01 | | | | | |

All 6,000 replicas became ready, and all 6,250 copies were right. libtorrent had 76 s, and evicted, encrypted and launched nothing. In its first run 232 machines still lacked about one piece, and in its second one machine was unfinished.

**The target of 1.2 with deaths is met. That of 1.12 is met in one run of three.** Most of the loss is still at the first hop, where the readers' children ended 1 to 6 s after them. The eleven hops below add only 1.3 to 1.7 s.

- In the worst runs a reader's link was full throughout, and its children got 6% less than their share. A reader that eases off while it leads by 1.5 s is written, but was not timed there and is not shipped.
- In others a host near the top lost half of its time to the hypervisor, and ran at 0.9 of its link, which draws no verdict.
- One of the two readers usually began its fetch 0.3 to 0.6 s after the others.
- Deaths deepened the trees from 13 hops to 16, and once to 22.

## A hundred sites

**No burst finished in this trial.** [A later one](origin-among-many-sites.md) found the cause, and answers the second question. The own origin could not serve a hundred sites. Nothing was timed with a site killed, or with each site pulling for itself.

Each site had a host of two cores, one controller, and two machines (the first had five). Sites' links had 32 Mbit/s and packets of 3,000 bytes, and lay in eight regions, 54 to 340 ms apart. The origin had 64 Mbit/s, six cores and a mirror on a second disk.
The model has 160 MB, so the floor is 40 s. Disks hold 1.5 models, from among 20 older versions.

| Build | What happened |
|---|---|
| As it is | Publishing the old versions took up to 20 s each. Once the disks were full, `publish` failed twice, since "neither the origin nor most trusted sites can tell" of the name. The origin stayed at 1.2 cores and 1,400 threads, 923 of them waiting for the index's lock in `ObjectFiles.list` |
| Listings take that lock once for 64 keys, which is 2.7 times as fast with 500 threads | Publishing failed even before the disks were full. Threads grew to 2,400, most of the listings were of `v1/`, and only 24 sites had written their marks under `clusters/`. Neither one core for the origin nor letting the sites in one by one helped |
| That, a site lists only its own facts, and the origin drops listings whose callers have left | The old versions were published, and after 100 s the new one. Half a minute into the burst only 18 sites had begun to fetch, and the run was stopped. The origin's link was full for much of the time before the burst, and 287 of its threads were sending objects |

Neither change is shipped, since they were not enough and the recovery tests have not run on them. Two loads are known:

- Until a site has vouched for its list, it reads its own facts every 5 s by listing all sites' facts, and that listing runs on for up to 1,000 keys. The origin answers callers that have timed out, so it never catches up.
- Something downloads whole objects from an otherwise idle fleet with full disks. We did not find out whether that is the machines' checks of last copies or the controllers.

The origin's link here is a thousandth of a real one, while requests are as many and as large, so the second load may matter less at full scale. The first is processor time, and would not. A bucket as the origin was not tried.

libtorrent, on the same links, took 1.19, 1.19 and 1.20 floors in the median site, and 1.76, 1.69 and 1.75 in the worst, with 2.6 to 2.8 copies from the origin. The median host was 27% busy.

### Seven to ten sites, in namespaces

These have real queues but no round trips, on four shared cores, with floors of 16 to 20 s. Each figure is the worst site of one run. They missed the target before any cluster was borrowed.

| Setting | Floors |
|---|---|
| Full disks, packets of 9,000 bytes; with a feeding site killed | 1.66; 1.78 |
| Full disks, packets of 1,500 bytes; of 3,000, with the sites' rate understated by 5% | 2.13; 1.55 |
| Full disks, packets of 3,000 bytes, and a mirror on another disk | 1.30 |
| Roomy disks: packets of 9,000 bytes; of 1,500; of 9,000 with 8 connections for a site in place of 32 | 1.48; 1.35; 1.31 |

- Head starts were spent after 1 to 2 s, and the machines got their room together after 5 s, and once after 14 s. With a mirror on another disk they got it within 0.8 s.
- Thirty-two connections overflow a queue of 53 packets, and sources were given up as timed out 5 to 16 times a run. With eight connections none was.
- The site that reads the origin is paced at the whole of its link, headers aside, and the origin sent 1.25 to 1.7 copies.

## Wrong guesses

- That a rehearsal in namespaces covers the hosts' wiring. Their namespaces inherit `arp_ignore`, so no link answered, and the first cluster went back unused.
- That `hundred-sites` spreads its 240 machines. Rounding leaves some forty in the first site, which filled its host's disk.
- That the lock in the origin's listings was the cause, and not one symptom of the load.
- That ten sites rehearse a hundred. The origin's load grows as their square, and an idle fleet of a hundred sites with one machine each would probably have shown it on one host.

# Sites on separate machines

## The question

On one host, the lab's links between sites are proxies in user space. They cap and delay, but they drop no packet, share a link
out evenly, and a "power cut" there keeps the page cache. So one host cannot show three things:

1. Does relaying among eight sites stay near each site's floor on separate kernels, with real TCP windows, full queues and loss?
2. If a site that feeds others is cut off in mid-burst, do the others finish nearly on time, and does it finish once the cut heals?
3. If a whole site loses power in mid-burst, or just after its servers became ready, and its unsynced writes are really gone,
   does its acknowledged deployment survive, and does every server still get the right bytes?

The smallest fleet that has trees among sites and inside them is eight sites of twelve machines and three controllers, and an origin.
`bench/real_machines/sites.py` is one host's part.

## The fleet

121 virtual machines ran commit `0377d84d`'s source, each with one core (the origin with two), BBR and packets of 1,500 bytes.
Traffic went through tunnels on those same cores, and processors differ by up to a factor of two. Sites were 10 to 340 ms apart. One site lost 0.1% of its
packets and another 0.5%. Each pair of sites was capped at the slower one's rate, 30 to 60 Mbit/s, and the sites were told their rates.
Nothing capped a site's total, so a site with two feeders could beat its floor, and its link's queue was seldom full. The origin stood in the first site.

Each burst put a fresh model of 200 MB on all 96 machines, whose disks hold two models. From the third burst on, every machine had to evict,
and bursts followed within a minute or so of each other at first. Each row is one run.

| Burst | Machines' links and disks | Seconds until each site served | Copies from the origin |
|---|---|---|---|
| Empty disks | 100 Mbit/s, 12 MiB/s | 43 to 48 | 1.00 |
| Half-full disks | The same | 45 to 49 | 1.00 |
| Full disks | The same | 48 to 53 | 1.00 |
| The origin's own site alone | The same | 44 | 1.00 |
| Narrow links, twice | 30 Mbit/s, 6 MiB/s: a floor of 53 s | 84 to 121; 94 to 107 | 3.7; 1.4 |
| One feeding site cut off for 50 s, and another without power for 22 s, both from 20 s on | 100 Mbit/s, 12 MiB/s | The other six: 49 to 64. The two: 95 and 84 | 4.6 |
| Two sites lose power after 62 s, one with 12 servers running on unsynced copies | 100 Mbit/s, 2 MiB/s | The other six: 72 to 110. The two served again 150 s after the power returned | 6.7 |

The origin's copies include proofs of evicted versions.

## The answers

**Relaying holds up while the machines' links have room.** The farthest site, several hops and 340 ms from the origin, ended 3 to 5 s after the first, with 1.00 to 1.02
copies into each site. Loss made no visible difference. But the fastest sites took 1.6 to 1.8 of their floors, and the slowest 0.9 to 1.0.
Our first guess was that the origin's reader was paced too low. The lone site next to the origin took as long, with most of its cores 90 to 99% busy at 42 Mbit/s,
and on one machine the tunnel had used four times the agent's processor time. So that limit was the trial's own, and two cores a machine would have been the right size.

**It does not hold its floor when the machines' own links are full: 1.6 to 2.3 floors.** Most machines received about 21 of 30 Mbit/s. Three things showed, and we did not separate them:

- Gateways sent at their cap for most of the burst, since they feed their own site as well as another.
- Machines that owed a proof read a whole evicted version from the origin, over the link that the burst needed.
- Sources were left as timed out 26 times in the two runs. The controllers had learnt the earlier, faster links, which may have added to that.

**Cuts and power cuts cost time and nothing else.** The sites behind the two that failed lost 0 to 2 s. Every acknowledged deployment survived the loss of all
three controllers' power. Machines fetched their unsynced copies again. All 700 servers passed `sha256sum`, and none was started on a torn copy.
For a few seconds after the power returned, one site still listed its 12 dead replicas as endpoints. That was a known bug, which has [since been fixed](many-failures.md); the fix was not tried on these machines.

**Custody is in front of bursts that need every machine.** In the lone site, two machines began their fetch 12 s late, as a last copy had to be read first.
In later bursts a site took up to three copies from the origin, and ended 10 s after the sites that it fed.

# Trees among a hundred sites

## The problem

`hundred-sites` has 100 sites of 1 MB/s, 5 to 340 ms apart, and an origin of 2 MB/s. The floor is 16 s, and the target 1.3 floors. The simulator gave 3.5 with trees 49 hops deep,
and 5.2 with 98 hops when the requests came over 8 s. Each site pulling for itself would need 50.

Figures are the worst site's p99 in its own floors. Live ones are single runs on four cores of a host whose load was 30 to 140. **None is from a quiet machine.**

## The bound

Every site must take in one copy and can send one, so every link is needed in full, and a site never makes up a late start. Its wait is one floor plus the time until its last stripe flows.
These were measured with a trace of eight live sites:

| Step | Time | At 340 ms and 1 MB/s |
|---|---|---|
| Importing the version, and telling the planner | 2 round trips to the origin, and 1 to the planner | 1.1 s |
| From dialling a gateway to its first chunk | Up to 5 round trips | 1.7 s |
| The same at the origin | 8 round trips, and at least a chunk on one connection | 0.65 to 2.7 s |
| A hop | Half a round trip, and a chunk at the stripe's rate | 0.26 to 0.43 s |
| What a link loses | 3% | 0.5 s |

With four stripes, 99 sites below the origin's reader need five hops, since four hold only 85. Connecting overlaps with the hops above. So a far site's path is about 1.1 + 1.7 + two hops + 0.5 s, or **1.25 floors**.
A first site that is far from the origin adds up to 2 s for all. With real sizes these seconds shrink little, but the floor is 46 s or more.

**Depth cannot be logarithmic for slow arrivals.** A site cannot feed one that is ahead of it. If the origin sends one copy, the first n sites use all the slots of the first n - 1, so the next can only hang below the last.
That chain costs nothing while each link of it came at least a hop later than the one before. So we bound the lateness instead: sites that come together get the shallowest tree, and batches are a hop apart.

## Even sites

Simulated on empty disks, each row on top of the last.

| Change | At once | Over 8 s |
|---|---|---|
| Before | 3.43 | 5.19 (full disks) |
| The simulator runs the real desk, which gathers newcomers. **No change to the product** | 1.49, 1.50 | 2.27, 2.29 |
| Batches a hop apart, with the spare slots at the top, and a limit on tiers that have received nothing | 1.55, 1.61 | 1.76, 1.86 |
| A builder of its own, with regions only as a preference: 5 hops instead of 7 | 1.41, 1.46, 1.62 | 1.48, 1.68, 1.63 |
| The measured hop and handshake in place of a chunk on one connection and 8 round trips. **No change to the product** | 1.25 to 1.32 | 1.34 to 1.43 |

So most of the first figure was the simulator's fault, and the product's gain is mainly for requests that trickle in. The simulator now also charges the import, and no longer takes a site that had just finished for one that had left.

With the measured hop, keeping batches apart gains no time by itself: 1.27 to 1.33 with it, and 1.30 to 1.34 without, for requests over 8 and 16 s. It stays because the trees are a third shallower, 14 hops against 21.

Keeping strictly to regions cost one to three hops. Without it, 12 copies cross between four regions instead of 3.

**Full disks** then took 2.1 to 2.5. A site of two machines holds mostly last copies, and the origin needs 20 s to hash the fleet's 20 old versions. A custodian in another site could already vouch in place of a download.
It is now asked after half a second of hashing too, so only each version's most senior holder waits for the origin. Live, eight sites went from 2.38 to 1.66.
The rest was [a spare that replaced its entrance](bugs/late_spare_replaces_a_sites_entrance.md), and that fix gave 1.33.

On full disks and seeds that nothing was tuned to, with `python -m bench.simulated.site_trees --seeds 101 102 103 104`:

| 100 sites | At once | Over half a floor |
|---|---|---|
| 16 MB at 1 MB/s | 1.28, 1.29, 1.30, 1.27 | 1.32, 1.37, 1.30, 1.29 |
| 48 GB at 1 GB/s (`--scale 1000 --longer 3`) | 1.10, 1.32, 1.29, 1.20 | 1.11, 1.31, 1.14, 1.14 |

The median site of the second row takes 1.07 to 1.09. We did not trace its outliers, and suspect the senior holders. The simulator does not charge the origin for a hash that another site outruns, which flatters it.
Eight even sites take 1.20 to 1.24, and 24 take 1.24 to 1.31.

## Uneven sites

With rates a factor of four apart and requests at once, 8 sites take 1.10 to 1.26, 24 take 1.25, and 100 on empty disks 1.26 to 1.31. The tiers by speed form a chain of up to 20 hops.

With requests over half a minute, [a fast site that came late](bugs/fast_site_that_comes_late_stays_under_slow_ones.md) took up to 4.3. No plan with one copy from the origin can serve it, since the spare upload is in crumbs.

| 24 sites, four seeds, empty disks | Worst site | Origin's copies |
|---|---|---|
| Before | 4.29, 3.17, 3.81, 2.50 | 1.2 to 2.6 |
| **Feeds that cannot keep pace are moved one by one** | 1.67, 1.40, 1.81, 1.41 | 3.2 to 3.9 |
| And repairs keep further readers of the origin | 1.60, 1.43, 1.96, 1.36 | 4.1 to 4.5 |
| Or no tiers are rebuilt when a site catches up | 1.94, 1.48, 2.16, 2.78 | 4.4 to 5.1 |

The origin is then full. A hundred such sites take 1.8 to 1.9, and the median 1.35. Letting a fast latecomer displace slower children from a fast feeder is untried.

## Rates that nobody gave

In the fluid model, the mean of the worst site over 40 seeds of 8 sites, and over 6 seeds of 30:

| A site counts as | 8 | 30 |
|---|---|---|
| The most that it has moved | 1.40 | 2.32 |
| The fastest, until it is blamed | 1.87 | 1.87 |
| The fastest, until it lags behind its feeders | 1.32 | 1.49 |
| **1.3 times what it has moved, until it lags** | 1.19 | 1.39 |

Lag is read from the bytes that are lacking, and not from `starved`, whose noise sank [an earlier try](bytes-between-sites.md#wrong-guesses). Even sites all keep up, so none is moved. The worst seed still takes 1.9.
One live pair gave 1.74 against 2.16, so stating the rate remains better.

## Gateways

`sites-one-gateway` took 1.7 on empty disks, and now takes 1.09 and 1.11, with 1.01 copies into a site. On full disks it took 1.27, 1.39 and 1.74, since machines wait up to 6 s for room, and each pause reshapes the site's trees.
At first a spent head start was reported at once. Pauses of half a second then moved entrances, which cost more than they did, so it waits a second.

One gateway sent 520 MB/s from its own copy, and relayed 310 to 335, with `bench.sites.long_path --near --gb 2`. All three machines share one process there, so that is a lower bound.

On full disks, `sites-burst` with seed 8301 went from 1.75 to 1.27, and seven of its sites took 1.11 to 1.17. Its slowest site took 1.11 and 1.02 copies, counting every byte.
In `sites-one-dies` the dead site's heir took 1.43, and the others 1.16 to 1.35. Both miss their targets, largely because a far site needs 2.5 s to begin reading the origin. Opening those connections ahead of need is untried.

## Turns at the origin

Each site orders its own versions by priority. Adding the others' needs to that list was rejected, since a site's configured rate is no measure of the origin, and a low priority would wait for ever in a busy fleet.
So a second set of turns goes only by measured rates, and begins only when a higher priority gets under 0.7 of its site's link. If holding back does not keep the origin busy, more are let in.
This was tested on a fluid model and in the scheduler, and not live.

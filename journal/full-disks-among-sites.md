# What full disks cost among sites

## The problem

`sites-burst` took 1.13 to 1.75 floors by seed, and one gateway for each site took 1.1 on empty disks but up to 1.9 on full ones. Every agent logged its orders, checks, head start, plans and each stripe's
progress. A site never makes up a pause, and the sites below it pause too, so each second that one entrance stands still is added to nearly every wait.

Figures are the worst site's p99 in its own floors. Each is one run on six cores of a host whose load was 30 to 90, so the traces say more than the figures do.

## What the traces showed

| Finding | Change | What it gained |
|---|---|---|
| Room was granted in huge pages to whichever stripe asked first. Of 8 MB, under 2 were fetched, and one stripe got none. It counted as spent 0.04 s after it began, with its pieces still on their way | Even shares, counted by chunks unless a run is long enough to take huge pages | A head start lasts 2 to 5 s. One gateway, seed 1: the two slower sites went from 1.27 to 1.15 and 1.20, by the ends of their fetches |
| Custodians that all evicted one version waited 2 s before any read for the others | Half a second, among sites | Last room after 4.9 s instead of 6.6. That seed then took 1.08. With both changes and [pacing](paced-crossings.md), `sites-burst` seed 2 went from 1.55 to 1.22 |
| The origin hashed for some 25 proofs that a senior site answered anyway, so the two that needed it took 6 and 7 s | Such hashing gives way, until the senior declines | With the next row: seed 2 on 21 machines had all its room after 3.2 s instead of 7.8. They were not timed apart |
| A fetch whose first bytes took 2 s counted as lagging. Its spare evicted a diskful of last copies, and made the start's own victims last copies too | No such verdict in the first 10 s of a fetch from beyond the site | On empty disks such a spare had cost its site 3 s |
| Late machines stayed behind a gateway that also fed other sites, even once there were other holders | They leave it then | That seed's site went from 1.87 to 1.67, with other changes between |
| A gateway that lagged by 2 s was taken for idle, and relayed another machine's copy at the cost of half its own rate | It sends its own while it lags by under a quarter | That site then took 1.22 |
| A look that was 2 s late moved a start off its advancing head start, to a machine that needed the same looks | Only a failure or a spent head start moves it | It had cost nine sites 2.4 s. Not timed since |
| A spare with a reserve counted as ready and was given children, though only a start's fetch has a head start | It feeds nobody until it has room | `sole-victims` went from 5.24 and 5.29 to 5.15. The first row had brought it from 5.42 |

One run also found [a deadlock over the last chunks](bugs/two_machines_each_held_the_others_last_chunk.md).

## Afterwards, on other seeds

| Workload | Floors | Target |
|---|---|---|
| `sites-burst --machines 21`, seeds 11 to 13 | 1.19, 1.34, 1.12, with at most 1.02 copies into a site | 1.15: **missed** in two |
| `sites-one-gateway`, seeds 3 to 5 | 1.14, 1.08, 1.45 | 1.2: **missed** in one |
| `sites-one-dies --machines 19`, seed 21, among the others | 1.36 | 1.35: just **missed** |
| 100 simulated sites over half a floor, seed 102 | 1.37, as before | 1.3: **missed** |

## What is left

- **Round trips.** A first site that is 330 ms from the origin needs two to import, two to list a file's copies and two more for its first range. That is 2 s, so a floor of 16 s allows 1.13 before any loss.
  A site that takes over from a dead one pays the last four again. Opening the ranges' connections during the listing would save one.
- **The most senior holder** of a version can rely only on the origin. In one run five such victims, of 44 MB, took 10 s beside the burst, and their head starts lasted 7 to 9.
  Choosing victims that a senior holds would cure that here. It was not built, since a real fleet would then keep the versions that nobody else wants.
- **A floor of 12 s** gives a head start of 2 s, and the lab's disks need longer than that to read one victim for another custodian.

## `sole-victims` stays slower than 0.8.0

At a store that hashes no faster than it sends, it takes 5.15 floors, against 4.7. The sixteen victims take the origin 4.0 floors, and the last machine then lacks 0.88 of its copy, so **no order of work gets under 4.9**.
Release 0.8.0 was faster because half of its machines relied on reads from before the burst, which could lose a version. The bound of 4.25 would need each victim to go file by file, while the rest is unproved. That was not built.

Hashing one machine's victims after another's would bring the mean from 5.1 to about 3.2 and raise the p99 a little. It was not built either, since a start whose check shows no progress is moved or fails.

## Wrong guesses

- `release-stream` first took 16 floors and moved 5.6 GB. The benchmark had dropped each release's base, so no delta was published. With deltas it moved 0.11 GB.
- A tracer that imported the transfer before the lab had slowed the disk showed 12 s between each fetch and its launch.

# The origin among many sites

## The problem

[Three tries with a hundred sites](at-scale-on-real-machines.md#a-hundred-sites) overloaded `weightline origin`, and nobody knew what an idle fleet was downloading.
A log of each request inside the origin showed it with ten sites on one host: [every site read every site's list](bugs/every_site_read_every_sites_list.md).

## Options

| Option | Outcome |
|---|---|
| Keep the lists that a failed try has read, and read one of each pair | Tries would make progress, but a fleet of 100 would still download 660 MB, and far more once its lists hold years of retirements |
| Put a checksum of the rulings into each list's key | It needs no call, but a list and its supplement have different checksums, and each write would hash all rulings |
| **Ask the sites that answer, and read only the others' lists** | Chosen. The calls compare checksums that the sites keep anyway. A site that is cut off still reads all lists, as in 0.8.0 |
| Let only a few listings run at the origin, of any length | One of 1,000 keys took up to 9 s on a busy host, and every short one would have waited behind it |
| **Let only two listings run beyond their first 64 keys, and drop one whose caller has left** | Chosen. Short requests never wait for long ones, and a backlog ends with its callers |
| Only the site in charge copies suspended tokens to a mirror | It may be the one site that cannot reach the mirror |
| **That site does, and the others take turns** | Chosen. It was five of an idle site's eleven requests in each 5 s, and over half of its bytes |
| Every site audits the origin at the full rate | A hundred sites would make about 500 requests a second, mostly about the same files |
| **Beyond eight sites, each audits more slowly and samples fewer files** | Chosen. A version that only one of 100 sites holds is audited 12 times less often. Each site still samples a file every 10 s, and each eviction still makes its own check |

## Idle sites on one host

These are single runs of `weightline up` with one controller and one machine in each site, on a busy host. They count the origin's and the mirror's requests. The last two columns are of the last 20 s.

| Build | Sites | Lists downloaded in the first 45 to 55 s | All bytes sent | Requests a second, for each site | kB a second, for each site |
|---|---|---|---|---|---|
| 0.8.0, which has no mirror | 25 | 104 | 1.6 MB | 0.6 | 0.6 |
| Before | 25 | 5,153 | 56 MB | 3.2 | 3.5 |
| Before | 50 | 13,035 | 269 MB | 8.2, and not yet settled | 80 |
| After | 50 | 863 | 29 MB | 1.9 | 1.4 |

So an idle site with a mirror still asks three times as much as one of 0.8.0 without, but no longer more in a larger fleet.

## A flood

Thirty sites whose disks held 200 versions then showed that [the origin collapsed under many small requests](bugs/origin_collapsed_under_a_flood.md). Twenty clients made marks at once over TLS, with three requests each,
and repeated those that failed. They shared six busy cores with the origin. Each row adds to the one above, unless it says otherwise.

| Change | Requests | Outcome |
|---|---|---|
| None; or waking less often; or four listings at a time | 6,000 | At most one mark was made in 45 s |
| The token file is looked at outside its lock | 6,000 | All in 4.5 s, in one run that was lucky |
| Reads of the index take no lock | 6,000 | 239 of 2,000 marks in 20 s, since the writers still piled up |
| Refusing with 503 beyond 64 listings and writes, which lost | 3,600 | All in 6.9 and 7.8 s, with 3,700 threads |
| **Leaving new connections in the kernel's queue beyond those 64** | 3,600; 6,000; 15,000 | All in 2.2 and 2.4 s; in 4.0 to 4.3 s; in 15.6 s, after 3,166 failed tries |
| **Waiting threads wake every 50 ms, and not every 5** | 2,000 listings on open connections | 0.8 and 1.0 s instead of 2.9 and 3.5, and 1.1 processor seconds instead of 6 to 10, on four cores. On one core it changed nothing |

The limit of 4,096 connections is a last defence, and was not timed by itself. No burst of the thirty sites with 200 versions has finished: the host ran out of process ids in one try, and the log described below stalled the other. That was not run again.

## Publishing

A writer of the register that lost a race listed 1,000 keys to bear out a deletion. Dropping that saved about 90 such listings in 192 publishes, or a seventh of the origin's processor time by its log.
The host's noise hid it in the waits: 64 at once among 16 sites had a p99 of 4.6 to 6.0 s before, and 4.3 to 5.2 s after. Four sites published 27 and 34 a second on six busy cores. Neither target was shown to be met.

## The question for separate machines

With 100 sites on one host the origin now stays prompt, but their 400 processes starve each other, at a load of 155 on 32 cores. So only separate machines can show whether a burst among 100 sites with full disks finishes,
in how many floors, and what the death of a feeding site costs the others. The smallest fleet for that is the earlier one: a host of two cores for each site, and one for the origin.

## A hundred sites on separate machines

The fleet, links and model are [the earlier ones](at-scale-on-real-machines.md#a-hundred-sites), so the floor is 40 s. Each site has one controller, two machines and one replica, and has imported the versions on its disks.
Those are 86% full, since the rest is the reserve. The origin logged each request in memory. Traffic passed through tunnels on the hosts' own cores, processors differ by up to a factor of two,
and the hypervisor withheld 5 to 12% of the median host's time and about 60% of the worst's. The median host was 34 to 39% busy. The cluster took 195 core-hours.

The last six runs are of commit `6a4fd2ea`, and alternated. The first six lack the slower wake-ups, and a change that lets a lagging gateway go on sending. A death is that of a site that reads the origin, after 20 s.

| Build | Run | Median site | Worst site | Hops: median, most | Origin copies, with all other traffic | Median look at the origin, in the first 12 s |
|---|---|---|---|---|---|---|
| Earlier | Clean | 1.57 | 1.73 | 13, 20 | 2.05 | 4.0 s |
| | | 1.45 | 1.65 | 18, 33 | 1.75 | 2.6 s |
| | | 1.50 | 1.57 | 20, 25 | 1.37 | 1.4 s |
| | With a death | 1.25 | 1.48 | 6, 6 | 1.26 | 0.8 s |
| | | 1.52 | 1.65 | 17, 31 | 1.63 | 2.5 s |
| | | 1.36 | 1.46 | 6, 6 | 1.42 | 0.8 s |
| `6a4fd2ea` | Clean | 1.25 | **1.36** | 6, 7 | 1.22 | 0.7 s |
| | | 1.28 | **1.54** | 7, 22 | 1.34 | 3.8 s |
| | | 1.28 | **1.45** | 7, 8 | 1.26 | 1.0 s |
| | With a death | 1.65 | **1.80** | 19, 31 | 2.12 | 2.4 s |
| | | 1.34 | **1.51** | 6, 6 | 1.44 | 1.0 s |
| | | 1.45 | **1.76** | 7, 23 | 1.57 | 3.5 s |

**All twelve bursts finished, and all 1,194 copies were right. Both targets are missed: 1.3 floors, and 1.35 after a death.** libtorrent's worst site took 1.69 to 1.76 on such links, and its median 1.19.
Publishing an old version took 2 to 4 s. Between bursts the origin answered 250 to 375 requests a second, with 0.3 to 0.6 of a core and 0.15 to 0.3 MB/s.

With each site pulling for itself, 66 of 100 had a model of 4 MB after 130 floors, when the one run was cut short. The origin's link alone bounds that at 50 floors for any size, which is 32 to 37 times the worst site's clean runs.

### Where the time goes

- All sites check their victims at the origin in the same second, over new connections. Where the slowest look took 5 s or more, head starts ran out, many sites changed their sources, and the trees grew to 20 hops or more. Otherwise they kept to eight.
  A look that takes over 2.5 s is also followed by a request for each file, which adds to the delay.
- Even the best run spent 1.2 s before the fetch, 2.6 s on hops and 4.9 s with an idle link, of which 2 s are headers. Every uplink is needed in full, so a host that the hypervisor robs probably sets the pace of those below it.

### Runs that failed

| Run | What happened |
|---|---|
| The first set-up, before the audit was slowed | A publish failed while all 100 sites were being founded at once, which kept the origin full for 50 s. The two later set-ups published through that |
| Its first burst | Unfinished after 110 s. Our log of requests wrote under a lock, and threads piled up behind that |
| Its second | Not begun, since the upload crawled. The hypervisor withheld 62% of the origin's host, which was then replaced |
| The origin held to one core | Unfinished after 100 s, since the origin stalled twice for 20 s with its core full. With the slower wake-ups one such run finished, in 1.71 floors |

## What is left

- Each retirement makes every controller read and write its whole list in each store, since a supplement with a ruling also names all sites. By their sizes that is about 26 MB each way among 100 sites, and it filled the origin's 64 Mbit/s for some seconds.
- A site that begins a round still lists the keys of all sites' lists once, and each leader lists all of its own marks every 15 s.
- The origin is one Python process, and did not pass about 1,000 requests a second on these hosts. Neither a bucket nor three controllers in each site were tried with 100 sites.

## Wrong guesses

- That the idle fleet downloaded weights. It downloaded lists.
- That a listing may take 64 keys from the index and skip those that have gone. [It then missed a replaced object](bugs/listing_misses_a_replaced_object.md).
- That a log of each request costs nothing, and that one core would spare the origin the interpreter lock's hand-overs.
